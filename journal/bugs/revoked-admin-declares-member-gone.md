# A revoked token declares a member gone

Status: fixed.

**Found by** a model, testing the operator's tools. A node on a blank disk took a revoked `admin.yaml`, gave up the only member that had 100 acknowledged verdicts, and served without them.

**Cause.** A blank node knows only its file's grants. Declaring a member gone is the one change that a node makes without the log.

**Fix.** The request needs a coordinator's certificate beside the token. The command finds one in the folders beside `--cluster`, or takes `--config`.

Asking the reachable peers about the token would have mended this case, but not one in which only the lost disk and the silent member knew of the revocation.

**Cost.** `admin.yaml` alone no longer suffices for this command.

**Test.** `AccessTest.aNodeWithNoMajorityShowsNoJarAndGivesNoFinalAnswer`. The fault suite's `Doors` now expects that route to refuse every file.
