# The manual omitted known exceptions (partly open)

Found by a model, by reading the project's records. The state below is by reading the code, the tests and the journal; nothing was run.

**Symptom.** The assumptions were called the only exceptions to the safety rules, but lacked [K-A2](K-A2.md), [K-A4](K-A4.md), [K-A5](K-A5.md), [K-B5](K-B5.md) and [K-B6](K-B6.md).
The README lacked those and three stalls. The journal gave 25 to 55 s for `storm`, and the manual 108 s. Two pages had figures of earlier protocols.

**Cause.** Open findings were spread over the journal and the manual, with no common list.

**State.** Each of the five has its entry. The README's [known issues](../../../docs/known-issues.md) list those that are open, and the assumptions now refer to that list.
The journal's figures are those of the code at the time. docs/reference/iterations.md has no table of times any more; the age of the table in docs/reference/links.md was not checked. No test covers this.
