# Curtailment scaled the demand of the built-in workflow

Found by a model tester on running agents (`curtailment_scales_demand`). With the factor 0.5 and the limits 0 and 4, the demands 1 and 3 got the shares 0.5 and 1.5. The guide promises 1 and 2.

**Cause.** A demand that follows a level was interpolated between limits that were already curtailed.

**Fix.** It lies between the device's own limits. In the speculation, a curtailed device has its reduction as a fifth operand, and its share may now reach the maximum, or stay above the minimum at the smallest demand.

**Test.** `curtailment_reduces_the_limits_and_leaves_the_demand`, with a spare and a binding quota.

**Cost.** A listed device that is curtailed sends one full-precision number instead of two. The sketch of the price is less exact for curtailed devices.
