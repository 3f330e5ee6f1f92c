# A build was upgraded from itself

Status: fixed in 0.6.0.

Found by a model, following up a suspicion. A build that first passed without the flag became its own previous release, and its broken upgrade passed.

**Cause.** "Itself" was known only by an explicit label.

**Fix.** A commit is passed over if it is submitted alike and its jars differ in build stamps at most. So is one whose build later failed the same contract and faults under another label: otherwise the plain pass of that broken build would be the next commit's release.

**Test.** `GateIT`.

**Cost and limits.** The command lists all of the pipeline's runs, and may fetch more than one commit's jars.
