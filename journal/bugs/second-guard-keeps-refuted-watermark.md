# A second guard kept the watermark that the first had refuted

Status: fixed.

**Found by** a model, testing the guard on real Flink. A job counted by minute and summed by hour, each behind a guard. After its restart the minutes had all 600 old events, and the hour had none.

**Cause.** A refutation was one guard's own. The second saw only ten rows, too few to refute anything.

**Fix.** The master keeps one refutation for the whole job. Each guard whose watermark is still the earlier deployment's gives it up.

**Cost.** So may a guard with other sources, which leaves it as plain Flink for one restore. Such a guard makes a second call to the master as it starts.

**Test.** `SideBySideIT`.
