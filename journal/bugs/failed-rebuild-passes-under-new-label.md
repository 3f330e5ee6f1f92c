# A rebuild that failed passes under a new label

Status: fixed.

Found by a model, testing the fixes to the cluster. `3f2a` failed at `--size nightly`, and so did its rebuild. The rebuild's jar then passed under another label at `--size pr`.

**Cause.** The leader put the first build's jars in the rebuild's place before it [joined the builds](rebuild-hides-failure-at-other-size.md), so the rebuild's digests were never noted.

**Fix.** The jars as they were sent are joined too.

**A first fix was undone.** It joined them for good. In `BuildStampIT` a wrong rebuild comes before any trial has read its stamp, and later fails under its own label. That failed the right first build. So this fix needs [joins that keep how the builds differ](right-build-inherits-failure-of-read-stamp.md).

**Cost.** One more reading of the stamps, and one row, for each rebuild.

**Test.** `JarIntakeTest.aRebuildThatFailedOnTheFirstJarFailsUnderANewLabel`.
