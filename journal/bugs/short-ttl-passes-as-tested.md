# A time to live counted as tested though nothing had expired

Status: fixed.

**Found by** a model, testing the oracle. A balance that is forgotten after 90 minutes passed, and no card had been quiet for so long. On 0.6.0 the run was inconclusive.

**Cause.** Over a longer span, state ages by a clock that stands at 0. The watcher of expired reads compared that stamp with the running clock, and so took the first read for an expired one.

**Fix.** It asks whether the state ages at all. That alone makes the run inconclusive, for right jobs too. So one seed in four that has missed an expiry is executed again over about 64 spans, with state that ages, no faults, and the usual waits at the producers.

A pass there meets the target. A failure counts only if the same execution passes with lasting state.

**Cost.** Up to two more executions in those seeds. A spec that trusts some expiry gets none, since that state would run out too. Its other states must expire within `workload.span`, as before 0.7.0.

**Tests.** `OrdinaryJobsIT`: `aPositionThatExpiresFailsAModelThatNeverForgets` and `stateThatATrialKeepsFromExpiringHasNotExpired`.
