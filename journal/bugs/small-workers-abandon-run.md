# Three small workers ended a run while the able ones were away

Status: fixed in 0.6.0.

Found by a model, testing this release's workers. The run was abandoned within a minute, and the commit was blamed.

**Cause.** A seed counted as hopeless with any three witnesses.

**Fix.** The cluster's best must be among them, as for saving it.

**Test.** `SickWorkersTest.smallWorkersDoNotEndARunWhileTheAbleOnesAreAway`. The finder's script passes.
