# Every stand-in summarized every other's batch during the votes

`the_traced_seeds_with_corrupt_firmware_keep_every_promise` failed on seed 1405783, which recovered in 30.2 s of the allowed 30. It had taken 47 s once, and had begun to pass without a known cause.

**Cause.** After a flood and three damaged disks, nearly all of the 13 site members had led a batch. Each new batch then made each of them have a new summary signed, about once a second. That went on for the 15 s in which the council tried to decide an endorsed proposal, which none of those summaries could change.

**Fix.** While a proposal is endorsed, a member that is not its site's leader makes no further summary unless a proposer asks.

**Cost.** A proposer that drops its proposal may have to ask a stand-in for the later summary. That delay was not measured.

**Test.** That one, unchanged.
