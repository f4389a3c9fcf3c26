# Heads that the rounding of a matrix decides

[The journal](../../decisions/singular-within-precision.md) admitted it: a matrix of under 6 digits that is singular other than by its row sums is accepted, and the search from 6 digits on is not a proof. We changed nothing.

## Why no fix is possible

The settled heads are right for the matrix in the file, within a proven bound. The fault is that the file is a rounded copy of another matrix, which the planner never sees.

The same file can come from both cases. `[[1, 0.333], [3, 1]]` is the singular `[[1, 1/3], [3, 1]]` to three digits, and it is also an exact matrix with a determinant of 0.001 and a well-defined solution. A rule that reads only the file refuses both or accepts both. Short entries are often exact, so refusing would reject every such matrix with a condition number above about 10 to the number of digits.

Where the entries are known to be rounded, the question is whether an interval matrix contains a singular one, which is NP-hard in general. The planner's search is therefore one-sided: it may miss.

## Remedy

Write the matrix with 17 digits. A singular one then exceeds the limit of 1e12 on the condition number, which rests on a verified bound.
