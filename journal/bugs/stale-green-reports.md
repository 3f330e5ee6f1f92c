# A run that stopped early left an older pass in its reports

Status: fixed in 0.6.0.

Found by a model, testing the clients. In a kept workspace, a commit that did not load showed the previous commit's green files.

**Cause.** Files were written only at a run's end.

**Fix.** `run` and `status` first replace each existing file with one that says "no result", and whose JUnit gate is an error.

**Test.** `GateIT`.

**Cost and limits.** A command line that cannot be parsed left the files alone [until 0.8.0](bad-flag-leaves-green-reports.md).
