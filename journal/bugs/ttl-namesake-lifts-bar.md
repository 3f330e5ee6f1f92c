# A short time to live counted as a test of its long namesake

Status: fixed in 0.6.0.

**Found.** By a model, testing as a user. Two operators each had a state called `total`. One expired in a minute, and the other's day was taken for
tested.

**Cause.** Expiries were kept by the state's name, and timers by the operator's.

**Fix.** Both are kept by the operator's id, and a state also by its length. The hazard names the operator.

**Test.** `JobClocksIT.aShortTimeToLiveDoesNotTestItsLongNamesake`.

**What else.** `assume.harmless-expiry` still goes by name, and so covers all namesakes. That is the user's own word, and existing specs rely on it.

**Cost.** None.
