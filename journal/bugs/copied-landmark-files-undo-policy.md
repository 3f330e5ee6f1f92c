# Copying the files out after a change of members revived a revoked token

Status: fixed in 0.6.0.

**Found by** a model, testing this release's [landmarks](wiped-founders-start-empty-cluster.md). No release had it. An operator
revoked a token and lengthened retention in the hosts' files. After `cluster replace` or `remove`, the command and the manual said to copy
each member's file from `secrets` to its host. That brought back the first day's `grants` and `retentionDays`, and a saved run was deleted.

**Cause.** One new line was carried by replacing a whole file, of which the host and not `secrets` has the true copy.

**Fix.** The command prints the `landmark` line, to be set in each host's own file. The manual and the refusal to grow say the same. A
repeated `cluster add` of a member no longer says to copy its file and start it on an empty folder.

**Test.** `LandmarkStepsTest.itGivesOneLineForTheHostsFilesAndHasNoFileCopied`. The tester's script copies whole files whatever the command
says, so it still shows what that does. A copy of it that sets the printed line, with the same checks, is the one that applies.

**The option that lost.** Writing the leader's policy into the files in `secrets` would still lose a host's `listen` and `dial`. It would also
undo a revocation that was made in `secrets` and not yet rolled out, which is the same bug from the other side.

**Cost.** The operator edits a line on each host. Nothing stops one who copies an old file over a newer one.
