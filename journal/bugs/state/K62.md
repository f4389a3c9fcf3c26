# Oversized terms stopped the rounds in silence (K62)

Found by a model that read the code. The planner samples each pre-aggregation, but a custom reducer's terms can depend on the inputs, and plans of 0.3.0 were never sampled. A summary of over 256,000 bytes was dropped, so no round was decided.

**Fix.** The stages whose terms do not fit beside those of the earlier stages fail with `processor_error`, which names the limit. The other stages settle. The same holds for the finished values in a proposal.

**Test.** `table::summary::tests::only_the_stages_whose_terms_exceed_an_item_fail`.
