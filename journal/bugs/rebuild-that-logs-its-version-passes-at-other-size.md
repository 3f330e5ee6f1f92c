# A rebuild that logs its version passes at another size

Status: fixed.

Found by a model, testing the fixes to the gate. A job read `Implementation-Version` from its manifest, and failed at `--size nightly` for another reason. Its rebuild, with another `Build-Time`, passed at `--size pr`.

**Cause.** [An earlier fix](right-build-inherits-failure-of-read-stamp.md) dropped a failure whose trials had opened a file that differs. No doubt was left in its place.

**Fix.** Such a failure or alarm makes the other sizes of its revision inconclusive. The reason names the run, and the cure if the stamp was to blame: a new label.

**Option that lost.** Letting the failure count. It would fail a right build whose debug twin had failed.

**Cost.** That right build needs a new label. A wrong one can pass under a new label too, at a size that does not show its bug: nothing tells the two apart but running it at the size that failed.

**Test.** `JarIntakeTest.aFailureThatReadAStampLeavesItsRevisionInDoubtAndNoOther`.
