# A retry cancelled a commit that came by a fast-forward merge

Status: fixed.

Found by a model, testing the cluster and the operator's tools. A commit passed on its topic branch, and got that finished run again on `main`. A retry of the commit before it then cancelled its longer run.

**Cause.** A commit's place on a branch is the number of runs so far. A submit that begins no run ties with the one before it, and a tie counted as older.

**Fix.** A tie counts as older only for a commit that is new to the branch. The cost is that the later commit's own retry leaves a retry of the earlier one running.

**Test.** `RevisionsTest.aCommitThatComesWithAFinishedRunIsNewerThanTheOneBeforeIt`.
