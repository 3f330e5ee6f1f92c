# A failed commit passed in the middle of an upgrade

Status: fixed.

Found by a model, testing the operator's tools. Under a new leader, with one coordinator left on the old release, a short run of a failed commit passed.

**Cause.** The rule was off until the upgrade ended, so that an outcome could not flip back under an old leader. That chose a steady answer over a right one.

**Fix.** No rule of `GateRule` waits for the cluster's version. It only reads, so replicas stay alike.

**Cost.** An old leader still answers by its own rules. So during an upgrade from 0.7.0, a run with an alarm in another run may turn from inconclusive to pass and back.

**Test.** `GateRuleTest`, at each cluster version.
