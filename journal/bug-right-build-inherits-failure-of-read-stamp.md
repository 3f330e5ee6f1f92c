# A right build inherits the failure of one whose stamp was read

Status: fixed.

Found by a model, testing the fixes to the cluster. A debug build failed at `--size nightly` because of what it read in `git.properties`. The right build of that revision then failed at `--size pr`, and under every new label.

**Cause.** [Joining rebuilds](bug-rebuild-hides-failure-at-other-size.md) only searched the jars for readers of a stamp. This job had the file's name from an option.

**Fix.** Two builds are not joined if they differ in a file that a trial of either has opened, at any size of the revision. [Those joined earlier stay so.](bug-builds-stay-joined-after-stamp-is-read.md)

**Cost.** Such builds share no failure, even one that the stamp did not cause.

**Test.** `JarIntakeTest.aFailureThatReadAStampDoesNotCountForABuildWithAnother`.
