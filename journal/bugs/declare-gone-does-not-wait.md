# `declare-gone` failed at once while the coordinators were starting

Status: fixed in 0.6.0.

Found by a model, testing the operator's tools. A node that waits for a lost member keeps its API closed for its first seconds, which is just when the command is needed.

**Cause.** It asked each coordinator once, whatever its `--patience`.

**Fix.** It waits for one to answer, as other commands do. That one tells the rest, whose API need not be open.

**Test.** `MayStopTest.aMemberCanBeDeclaredGoneWhileTheOthersAreStillStarting`.
