# With unaligned checkpoints, an upgrade is tried only by savepoint

Status: fixed in 0.10.0.

**Found by** a model, testing the connectors.

**How it showed.** A release changes what its tasks send each other. On a real Flink, an upgrade from the last unaligned checkpoint misreads the records in flight. The run passes, and does not say that it tried only savepoints.

**Cause.** `FlinkEngine.savepoints` requires a savepoint, since Flink supports nothing else there, and reports no hazard.

**Fix.** Flink does support an upgrade from an unaligned checkpoint if the tasks and their serializers stay the same, so trials now draw it there. The wrong release fails 27 of 100 trials. Between other versions it is a hazard that bars a pass. `assume.savepoint-upgrades` takes both away. `UnalignedUpgrades` has the rule.

**Test.** `UnalignedUpgradesIT`.
