# An interval join passes with no guard on its partner

Status: fixed in 0.10.0.

**Found by** a model, trying to break the fixes of this release.

**How it showed.** The main input has a guarded filter and the partner none. The job passes 24 of 24 trials, as on 0.9.0. With 3% of the partners too late, 4 of 24 fail.

**Cause.** `WorkloadReader` gives an interval join's partner no late events by default.

**Fix.** They are late as often as the workload says, like those of an as-of stage, and [a straggler needs no partner](unguarded-short-join-passes.md) to show. With a bound of ten seconds, the job fails 11 of 24 trials if half of the events are partners, and 3 of 24 if 2.5% are.

**What is left.** Under a contract with one `window`, a join's partners are still late only if the spec says so.

**Test.** `LatePartnersTest.andSomeOfAnIntervalJoins`.
