# A small disk keeps no release to replay with

Status: open.

**Found by** a model, testing the operator's tools.

**Kind:** replay.

**Promise:** the cluster keeps each release for good. It needs `unshare -rm`. A coordinator has 800 MB free, about twice what the manual gives for a release. A run
passes, and a seed of it is then replayed by another release's command, as after an upgrade.

**Expected:** it replays, as in the control with more room; or the node is not ready.

**Happens:** the node is ready and saves verdicts, and only its log says that the release is not kept. The replay exits 3.

**Cause:** HarnessService.look puts the release off while Coordinator.hasRoom fails, and readiness ignores that.

**Why it is open.** No fix has been tried yet.

**Test.** `checks/open-bugs/run operator/small-disk-keeps-no-release` shows it on the packaged product.
