# During an upgrade, a leader of 0.7.0 gives a run its lost pass back

Status: mended from 0.9.0 on, since [a run's outcome is stored](../an-outcome-is-stored.md). An older leader cannot be changed, which the manual states as a limit.

Found by a model, testing the cluster and the operator's tools. One run of a commit passes, and another has a determinism alarm. The first is inconclusive while a coordinator of 0.8.0 leads, and passes while one of 0.7.0 does.

**Cause.** An outcome is worked out when it is read, and only 0.8.0 counts the alarms of other runs.

**Why it stayed open in 0.8.0.** The old leader cannot be changed. The new one could agree with it until the upgrade ends, but would then give a pass that it knows to be wrong. It ends with the last coordinator's restart.

Two more ways were weighed. The new leader could answer 503 for such a run, and for each list that has it. No answer would flip, but the wrong pass would be the only one that anybody gets.
New nodes could refuse an old one their votes, but two old ones of three need none.

**Test.** `GateRuleTest.aRunKeepsTheOutcomeThatAnotherReleaseGaveIt`.
