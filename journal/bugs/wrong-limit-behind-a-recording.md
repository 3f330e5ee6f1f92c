# A wrong limit passes behind a recording

Status: fixed in 0.10.0.

**Found by** a model, testing the oracle.

**How it showed.** The job has `>=` for `>`, and no recorded payment is at the limit. It also refuses made-up card numbers, so generated events cannot try the limit. The result says `NOT PROVED`, and the exit code is 0.

**Cause.** `GeneratedTwin` only takes the values out of what is proved, and that gap bars no pass.

**Fix.** The gap bars a pass. The cure is to describe the fields so that the job takes generated events, or to assume `sufficient-records`. If the job does run on them, they now owe each target that the log has missed.

**What is left.** A right job that refuses generated events needs one of those lines too. Varying the recorded events in one field would spare it that, and was not tried.

**Test.** `GapsIT.aGapBarsAPassUntilItIsLifted`, for `VALUES_BEHIND_A_LOG`.
