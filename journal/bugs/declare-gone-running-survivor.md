# `declare-gone` missed a late starter if the told node had never stopped

Status: fixed in 0.6.0.

**Found by** a model, testing [the first fix](declare-gone-misses-late-starter.md). One member was lost, one ran on, and the third was still starting. The command exited with 0, and the third waited for ever.

**Cause.** I had passed declarations on from the loop in which a node rejoins, which had long ended on the one that ran on.

**Fix.** A thread of its own does that, until some member leads. It must not go on for longer: a leader can give the name to a new member, who must be waited for again.

**Test.** `OldDiskTest.aMemberThatStartsAfterTheDeclarationIsToldToo`, without a full stop.
