# An interval join of ten seconds passes with no guard

Status: fixed in 0.10.0.

**Found by** a model, trying to break the fixes of this release.

**How it showed.** After a restore such a join pairs a late record that it would have dropped. With a bound of ten seconds it passes 100 of 100 small trials and 3 of 3 at full size, as on 0.9.0. With ten minutes it fails.

**Cause.** By the code, a straggler shows only if it comes just after a restore and its partner is still in state. Nothing aims one there, and nothing is owed.

**Fix.** Flink's interval join keeps every record that is not behind its watermark, so the mistake is made when the straggler arrives. `PairingRule` now reports it then, whether or not the trial has a partner for it.
If the spec assumes `no-too-late-after-restore`, or a deployment changes the guard's timeline, the host gives the join its watermark back. It now tells the oracle so, which then expects the straggler to be dropped.

Aiming a straggler at a partner was the first plan. It needs the workload to know when a restore comes, which it does not.

| Job, with a bound of ten seconds | Failed before | Failed after |
|---|---|---|
| No guard, 2.5% of the events are partners | 0 of 24 | 23 of 24 |
| No guard, half are partners | 0 of 16 | 21 of 24 |
| No guard on the main input, 2.5% are partners | not run | 21 of 24 |
| Both guarded | not run | 0 of 300 |
| No guard, and the assumption | not run | 0 of 100 |

This also mends the weaker detection beside a sparse partner, which [the fixes of this release](../what-the-fixes-of-0.10.0-broke.md) had brought.

**Test.** `RestoredJoinTest.norTakenThoughItHasNoPartnerUnlessTheWatermarkIsGrantedBack`.
