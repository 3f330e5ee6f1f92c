# A trial that never made a state counted as having seen it expire

Status: fixed in 0.6.0.

**Found.** By a model, testing the clients. Only the newer of two versions had a time to live, which never ran out. Trials of the older one made the
run pass.

**Cause.** A run kept a gap only if every trial reported it.

**Fix.** A trial reports such a case as `missed` or as `met`, or not at all. The run has the gap if one missed it and none met it.

**Test.** `JobClocksIT.aTrialThatNeverMadeAStateHasNotSeenItExpire`.

**What else.** The gaps for record keys and headers that a contract does not name still need every trial. They bar no pass.

**Cost.** Two new groups of cells, which all coordinators must know. Verdicts of earlier releases are read as before.
