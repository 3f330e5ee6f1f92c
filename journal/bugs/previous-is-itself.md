# A previous release that was the build itself counted as an upgrade

Status: fixed in 0.6.0.

Found by a model, testing [the same fix for the flag](last-passed-is-itself.md). CI published its build before the gate, `pipeline.previous` named that copy, and a changed uid passed with the upgrade shown as tested.

**Cause.** Only the flag asked whether the release was the build itself.

**Fix.** Whenever a command or JUnit loads a spec, it asks the same: submitted alike, and jars that differ in build stamps at most. The upgrade is then listed as not checked. The trials still restore from it.

**Test.** `GateIT`. It fails with the fix taken out.

**What no trial can decide.** The run can still pass, with that line. Take two teams with the same spec, and the same jar under both names. One has the old uid in production, and published its build too early. The other has this very build in production, and its commit
changed only a README. The first's upgrade breaks and the second's is right, yet every byte that Tidemark is given is the same, and a trial is a function of those. A cluster's history does not tell them apart either: both have an older pass, and none says what is deployed.

So the only choice is one answer for both. Inconclusive would stop every commit that leaves a job alone, with no cure, as there is no other release to name. All else is judged as usual, and the line says what the first team must do.

**Limit.** Compiled classes under JUnit are not compared with a jar, so that line is missing there. The outcome is the same.
