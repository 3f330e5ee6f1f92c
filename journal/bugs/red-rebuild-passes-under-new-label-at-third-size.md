# A red rebuild passes under a new label at a third size

Status: fixed.

Found by a model, testing the fixes to the gate. A build failed at `c1@nightly`, so its rebuild was red at `c1@pr`. The rebuild's jar then passed at `new@smoke`.

**Cause.** `Kin` looked one step far. The new commit shared a build only with `c1@pr`, which had no failure of its own.

**Fix.** `Kin` follows the chain of rebuilds. A failure goes along it only as far as [the stamps that its trials read](right-build-inherits-failure-of-read-stamp.md) stay the same. Each join notes its spec, and no chain leads from one spec to another.

**Cost.** One more row is read for each relative. The chain ends where a commit in its middle has expired.

**Test.** `JarIntakeTest.aRebuildThatInheritedAFailureKeepsItUnderANewLabelAtAThirdSize`, and `aFailureThatReadAStampIsNotHandedOnByARebuild`.
