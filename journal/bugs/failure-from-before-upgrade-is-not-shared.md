# A failure from before the upgrade did not reach a new label

Status: fixed.

Found by a model, testing the operator's tools. A job failed on 0.6.0. After the coordinators' upgrade, the same content passed under a new label.

**Cause.** Only a new commit was listed under its content.

**Fix.** The raise to cluster version 0.8 lists each older commit that has a failure or an alarm, or still runs. Older passes stay unlisted, since releases before 0.6.0 took digests on trust.

**Cost.** That one command reads the row of every kept run.

**Test.** `SharingTest`.
