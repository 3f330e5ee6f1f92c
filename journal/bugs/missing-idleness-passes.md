# A missing idleness timeout above two minutes was never found

Status: fixed in 0.6.0.

**Found.** By a model, testing as a user. The contract said `idleness: 5m`, the job had none, and trials with an empty partition passed.

**Cause.** Three timeouts and a minute had to fit between two consecutive snapshots, which are six minutes apart.

**Fix.** Silence is counted in running time from the partition's, or the assigner's, last record. Idleness is owed after the timeout, a quarter more
and a minute. Snapshots that are too close for a watermark to be owed now add up too. If the timeout is above a quarter of the span, and the job's
strategy is Flink's own without one, the job is refused.

**Test.** `NeverWritesIT.silenceAddsUpOverCheckpoints` and `aMissingTimeoutThatNoTrialOutlastsIsRefused`.

**What else.** Listing idleness as required but untested would have made right jobs with short spans inconclusive, so the strategy is asked instead. A
generator of the job's own, with a timeout that no trial outlasts, is still not tested.

**Cost.** A job whose timeout is well above its contract's now fails.
