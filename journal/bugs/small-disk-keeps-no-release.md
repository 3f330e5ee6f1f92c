# A small disk keeps no release to replay with

Status: fixed.

**Found by** a model, testing the operator's tools. A coordinator with 800 MB free was ready and saved verdicts, but kept no release. After an upgrade their seeds would not replay.

**Cause.** The leader held its release twice, as an archive and as chunks. Without room for both it [put that off](keeping-release-fills-leaders-disks.md), and only its log said so.

**Fix.** The chunks are [made without an archive](half-kept-release-blocks-all-runs.md), so the release needs its size only once.

If even that is lacking, the node is not ready, says how much to free, hands the lead to one that is ready, and begins no run of that harness. The leader asks for room on a majority. Asking it of every member would now let one full follower stop all gates.

**Options that lost.** Packing in the temporary folder only moves the need, and that folder is often memory. Cutting the archive short after each chunk needed the whole room again after a restart.

**Cost.** A node with less room than one release is not ready after an upgrade, until some is freed. A run that begins in the seconds before the release is in is not held back.

**Test.** `KeptReleaseTest.aNodeWhoseReleaseFindsNoRoomIsNotReadyAndBeginsNoRunOfIt` and `aReleaseIsCutUpWithoutRoomForASecondCopy`, with stand-in releases.
