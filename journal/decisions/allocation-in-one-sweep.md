# Allocation in one sweep

> The round protocol under these measurements (census, witnesses, replicas) is deleted code, succeeded by [one-log.md](one-log.md). The choice still holds.

## Problem

The allocation needs the price at which the total share meets the quota. The total is a sum over all devices, so each evaluation is a sweep,
and a sweep on 4,000 devices takes 5 to 6 s of a 30 s deadline. The plain method, which evaluates about 17 prices a sweep and narrows a
bracket, took 5.4 sweeps on `Valley` readings (it is kept as `method = "bisection"`, for custom costs). The linear solve that follows
also needs shares good to about 1e-10, so stopping early is no way out.

Last round's price is no help either: the quota changes in every cycle, the first round has none, and any witness may have
restarted, while all witnesses must compute the same bits.

## Design

1. The total is piecewise linear in the price, with one breakpoint for each device. A sweep that returns its value and slope at one price, and
   all breakpoints in a window, describes it exactly in that window. If the root is there, that sweep is the last.
2. So the census must locate the root to a few percent. But the demands depend on the mean moisture, which the census is only
   then computing. It therefore carries a histogram over two axes, moisture and log(priority × range), weighted by range. The root applies the mean
   and finds the window.
3. Weights are binned linearly, because halving the resolution then equals binning at the lower one. Each zone sends the finest grid that
   fits 160 bytes, and nobody has to agree on a range.
4. After a miss, the next sweep centers on a Newton step and also probes the bracket, evenly in the count of `f64` values, so it ends for any data.

## How it was measured

The runs use the test driver (a balanced zone tree, no network) on the six distributions of `examples/allocation_sweeps.rs`, with the constants
edited for each row. Tuning used seeds from 1,000; the table in docs/reference/processors.md uses seeds 0 to 99. The cost is a model: 6 s a sweep plus
0.25 s for each 100 bytes in a payload just below the root, averaged over the six distributions. Its floor is 6 s.

Each row changes one thing in the final design. 4,000 devices, 100 runs a distribution. Cells are the share of runs that took one sweep, and
the bytes of all sweeps after the census.

| change | Valley | Wide | Bimodal | Ties | Outliers | cost |
| --- | --- | --- | --- | --- | --- | --- |
| none | 100%, 150 | 96%, 190 | 99%, 143 | 100%, 66 | 96%, 320 | 6.90 s |
| no sharpening of the histogram | 25%, 574 | 72%, 414 | 0%, 658 | 99%, 68 | 60%, 387 | 9.96 s |
| 1 sharpening term in place of 3 | 80%, 264 | 95%, 201 | 100%, 135 | 100%, 66 | 94%, 305 | 7.19 s |
| 2 terms | 100%, 151 | 96%, 194 | 99%, 143 | 100%, 66 | 96%, 310 | 6.92 s |
| grid of 64 bytes | 92%, 254 | 95%, 346 | 90%, 247 | 100%, 66 | 67%, 517 | 7.42 s |
| grid of 128 bytes | 100%, 205 | 96%, 191 | 99%, 142 | 100%, 66 | 96%, 319 | 6.86 s |
| grid of 256 bytes | 100%, 152 | 98%, 169 | 100%, 115 | 100%, 66 | 95%, 327 | 6.99 s |
| breakpoints in 8 bytes a real in place of 6 | 100%, 168 | 96%, 215 | 99%, 161 | 100%, 66 | 97%, 363 | 6.93 s |
| breakpoints in 4 bytes a real | 86%, 175 | 18%, 442 | 96%, 137 | 100%, 66 | 58%, 441 | 8.43 s |
| no margin on the price | 97%, 128 | 50%, 493 | 90%, 159 | 100%, 66 | 87%, 338 | 7.88 s |
| no margin on the total | 86%, 186 | 94%, 190 | 88%, 177 | 4%, 293 | 57%, 333 | 9.34 s |
| no window: the 12 nearest breakpoints | 94%, 199 | 11%, 547 | 97%, 236 | 100%, 127 | 27%, 473 | 8.88 s |
| no window: the 60 nearest | 100%, 272 | 12%, 735 | 100%, 372 | 100%, 127 | 41%, 429 | 8.75 s |

For comparison, a sketch in a sweep of its own, as proportional fairness with `level` needs, always took 2 sweeps (12.8 s), and `bisection`
took 3 to 6 (28 s, measured at 1,000 devices). The hint's price was off by 0.2% in the median `Valley` run and 2.4% at the 95th percentile;
on `Wide`, by 2% and 8%.

With quotas in the range of the generated scenarios (45% to 80% of the way to the demands), all 1,800 `Valley` runs at 1,000, 2,000 and 4,000 devices took
one sweep. In the simulator, on `calm` with 4,000 devices, the slowest device had its allocation 4.3 to 5.5 s after its mean in three cycles. One small frame
needs 4.1 to 4.6 s to flood that mesh.

## What failed, and wrong guesses

- **The first sketch hit in only 63% of `Valley` runs** (128 bytes, median price error 1.5%). Linear binning blurs the weights, and I had undone that to
  second order only. The grid's spacing is about one standard deviation of the data, so the next order matters. Three terms of the inverse filter, at the same
  size, gave 0.3% and 100%. Doubling the bytes reached 100% too, but the filter runs only at the root and costs no airtime.
- **The two axes' relative resolution** was not the cause: shifting it by a factor of 2 either way raised the cost from 8.3 s to 8.4 and 9.1 s.
- **`f32` breakpoints** looked sufficient, since their error is divided by the total slope. With priorities over six decades one device can be most of that slope.
  The bound then misses its target and forces a second sweep (the 4-byte row, which keeps 3 bits fewer than `f32`). Six bytes save 10% of the payload, and cost one extra sweep in 600 runs.
- **The K nearest breakpoints** need no error model, but every zone fills its K. With a window from the root, a zone sends only its own part, so
  payloads shrink toward the cells. The cap on breakpoints remains, in proportion to a zone's size, for a window that turns out crowded.
- **A margin on the price alone** fails where the quota is near the total demand: the price is then near 0, and a tiny error in the total is a large
  relative error in the price. Hence the margin on the total.
- **Adding the three margins on the price** sent 515 bytes in one run on 2,000 devices with a coarse grid. The window now takes the larger of the error model and the minimum.
- **Dropping more small nodes** to buy resolution (below 5e-4 of the largest weight in place of 1e-4) raised the 95th percentile error on `Outliers` from about 11% to 60%: beside
  a 10,000 m³ device, all ordinary devices are small nodes.
- **An allocation of 6 to 7 s on one mesh looked like a second sweep.** It was one sweep in all 30 traced cycles at 4,000 devices.
  On that mesh the routes from two regions' sites to their parent's took about 40 hops.

The optimum is flat: 128 and 160 bytes differ by less than the noise of these runs. 160 was kept because at 128 the `Valley` grid is one step coarser,
which the sweep pays for.

## What remains

- At 40,000 devices the window holds ten times the breakpoints, so the top payloads reach several hundred bytes, and a quarter of the `Outliers` runs need more
  sweeps. The likely cause, not tested: a few hundred large devices set the sketch's noise, while the many small ones fill the cap.
- The sketch assumes that the reference is the mean of the level. `begin` sees no upstream value, so it cannot correct for a median or a trimmed mean.

## All kinds of readings

`cargo run --release -p nexmoor-processors --example allocation_sweeps` runs the irrigation workflow's allocation 100 times for each row,
without a network, with quotas from 2% to 98% of the way from the minimums to the demands. Bytes are the largest payload in each of
the three zone levels below the root, averaged over the runs. The error bound is the largest absolute one at any device.

| readings | devices | one phase | mean phases | most phases | pre-aggregation bytes | first phase bytes | error bound |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Valley | 50 | 100% | 1.00 | 1 | 152 | 98 | 2e-12 |
| Valley | 1000 | 100% | 1.00 | 1 | 160 / 176 / 178 | 123 / 92 / 78 | 2e-13 |
| Valley | 4000 | 99% | 1.01 | 2 | 166 / 162 / 177 | 154 / 107 / 87 | 2e-13 |
| Valley | 40000 | 99% | 1.01 | 2 | 153 / 145 / 178 | 579 / 231 / 131 | 2e-14 |
| Wide | 50 | 93% | 1.07 | 2 | 134 | 114 | 7e-8 |
| Wide | 1000 | 97% | 1.04 | 3 | 132 / 176 / 173 | 123 / 98 / 89 | 6e-9 |
| Wide | 4000 | 98% | 1.03 | 3 | 136 / 135 / 178 | 184 / 130 / 104 | 2e-9 |
| Wide | 40000 | 100% | 1.00 | 1 | 139 / 139 / 138 | 725 / 288 / 166 | 9e-10 |
| Narrow | 50 | 100% | 1.00 | 1 | 130 | 59 | 5e-15 |
| Narrow | 1000 | 100% | 1.00 | 1 | 169 / 157 / 162 | 66 / 62 / 60 | 2e-15 |
| Narrow | 4000 | 100% | 1.00 | 1 | 161 / 174 / 170 | 71 / 64 / 60 | 2e-15 |
| Narrow | 40000 | 100% | 1.00 | 1 | 135 / 133 / 178 | 98 / 86 / 71 | 2e-15 |
| Bimodal | 50 | 100% | 1.00 | 1 | 147 | 91 | 3e-11 |
| Bimodal | 1000 | 100% | 1.00 | 1 | 161 / 171 / 177 | 103 / 82 / 74 | 1e-13 |
| Bimodal | 4000 | 100% | 1.00 | 1 | 167 / 174 / 177 | 139 / 102 / 83 | 5e-14 |
| Bimodal | 40000 | 100% | 1.00 | 1 | 163 / 173 / 168 | 427 / 191 / 119 | 4e-14 |
| Ties | 50 | 100% | 1.00 | 1 | 69 | 65 | 3e-15 |
| Ties | 1000 | 100% | 1.00 | 1 | 69 / 69 / 69 | 66 / 65 / 65 | 3e-15 |
| Ties | 4000 | 100% | 1.00 | 1 | 69 / 69 / 69 | 66 / 66 / 65 | 3e-15 |
| Ties | 40000 | 100% | 1.00 | 1 | 69 / 69 / 69 | 66 / 66 / 66 | 3e-15 |
| Outliers | 50 | 99% | 1.01 | 2 | 152 | 95 | 6e-10 |
| Outliers | 1000 | 93% | 1.13 | 4 | 156 / 175 / 178 | 134 / 95 / 82 | 6e-9 |
| Outliers | 4000 | 89% | 1.16 | 5 | 171 / 166 / 178 | 202 / 117 / 92 | 2e-9 |
| Outliers | 40000 | 75% | 1.29 | 4 | 171 / 176 / 175 | 509 / 216 / 139 | 3e-9 |

`Valley` has the readings of the generated scenarios. `Wide` spreads priorities and maximums over six decades, with shares up to 10,000.
`Narrow` has nearly equal devices, `Bimodal` two very different regions, and `Ties` five kinds of identical devices. `Outliers` is `Valley` with 2% of
the devices at the limits of every field.
