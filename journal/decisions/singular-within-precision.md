# Singular within the precision of the file

## The problem

An aquifer with no fixed head and no storage has row sums of 0. Written with 7 digits, the sums are about 1e-7, the condition number is far below
the limit of 1e12, and the mesh settled, correctly, on heads near 1e6. Rounding decided the answer.

## Options

| option | assessment |
| --- | --- |
| Lower the limit on the condition number | It would refuse exact matrices that solve well, and miss files with 4 digits. |
| Count the digits in the text | Reading and writing with SciPy at 17 digits hides the rounding, and `-1` would count as 1 digit. |
| Infer the digits from the values | Chosen. It also covers matrices built in memory. |

The precision is the median digit count of the distinct off-diagonal values, limited by the finest decimal place in use, which covers both `%.7g`
and `%.6f`. Values that all fit an `f32` get its error. Below 3 digits, entries are exact.

With U the entries' error bounds, a singular matrix lies within U if |A x| ≤ U |x| for some x ≠ 0. Two searches for x run:

1. x is 1 on a connected part, first under all couplings and then under those above the rounding error. This needs no factors, and so also names
   the part of an exactly singular matrix.
2. Inverse iteration with eight sign patterns, for any other matrix. It estimates a growth factor and is not a proof. It runs only from 6 digits, since
   below that entries are often exact, and the worst case over U would refuse any condition number above about 10^digits.

## A wrong guess

For short entries we first took row sums of one sign as an exact storage term, since rounding should give both signs. A singular 4 × 4 grid with
3 decimals was accepted: most of its sums were exactly 0. The exception now needs an excess in every row.

## Measurements

Grids of 9, 36 and 400 cells with log-normal conductances, 12 matrices in each of 9 formats (3 to 10 digits, 4 and 6 decimals, `f32`):

| matrices | refused before | refused now |
| --- | --- | --- |
| singular | 3 of 108 | 108 of 108 |
| a leaky edge, or one leaky cell | 0 of 216 | 0 of 216 |
| storage of 0.008 | 0 of 108 | 4 of 108, all with 3 digits, where 0.008 is below the rounding of the diagonal |

A matrix with exact entries and storage only in their last digit cannot be told from a rounded one. `assume_exact_matrix` admits it. A matrix of under
6 digits that is singular in another way than by its row sums is not detected.
