# A leader that is cut off denies a commit

Status: fixed.

**Found by** a model, testing the cluster's answers to its clients. The index of a commit that its successor had accepted got 404.

**Cause.** That route, and a chunk's, asked only whether the node believed that it led.

**Fix.** Both say 404 only after a read barrier.

**Cost.** One shared log entry for each index that is asked for.

**Test.** `AccessTest.aNodeWithNoMajorityShowsNoJarAndGivesNoFinalAnswer` covers a node with no majority. No quick test has a leader that is yet to step down.
