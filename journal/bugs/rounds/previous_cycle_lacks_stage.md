# The dashboard did not say that a failed previous cycle had released its water

Found by the browser test `one head outside its range leaves no head on the page`, which failed in one of two runs.

**Cause,** by reading. Only the sentence about the current cycle named the failed stage and the released water. With a period of 6 s, the recorder may store a cycle just before or just after its end, and in the latter case the page reports it as the previous one.

**Fix.** That sentence has the same clause. The test is unchanged.

**Cost.** None.
