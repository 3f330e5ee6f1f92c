# A jar with too short a bound on disorder passed under a query

Status: fixed.

**Found by** a model, reading what earlier fixes had left. With 4.9 s for ten minutes the trial was inconclusive, as was known. With 4.9 s for 5 s it passed, since no event fell into the gap.

**Cause.** Under `compare` or a query, only a script's watermarks were compared with the contract's, since a jar's own generator may rightly be ahead at times.

**Fix.** A lead that is the same to the millisecond for most watermarks is the job's own bound, and fails as `bad-watermark`. It is measured over the slowest partition and over the newest event.

**Cost.** None to speak of. A generator whose lead varies is still only inconclusive, if it makes an event late.

**Test.** `ExcusesIT.aShorterBoundOnDisorderFails_whetherOrNotAnEventFallsIntoTheGap`.
