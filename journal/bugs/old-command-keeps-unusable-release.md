# The command of 0.5.0 kept a copy of 0.6.0 that could not run

Status: fixed in 0.6.0.

Found by a model, testing the operator's tools. After 0.5.0's `add-harness` of the new release, every side worker and replay from that copy stopped.

**Cause.** That command leaves out `lib/checksums`, and an upgraded leader took any kept copy of its own version for whole.

**Fix.** It replaces a copy that is smaller than itself by just that file.

**Test.** `KeptReleaseTest.aLeaderReplacesACopyOfItselfThatAnOlderCommandPacked`.
