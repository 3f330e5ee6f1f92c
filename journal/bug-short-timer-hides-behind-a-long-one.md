# A wrong short timer can hide behind a long one

Status: open.

Found by a model, reading the code. A model has a time-out of ten minutes, which each event of a busy key moves, and a timer of an hour. Only the second ever fires, and both count as tested.

**Cause.** `TimerLengths` lets a timer vouch for all shorter ones. It knows lengths, and not the lines that set them.

**Why it is open.** No fix has been tried. A timer for the end of the hour has every length, so owing each length would stop right jobs. Timers must be told apart by line, and keys drawn that are quiet for long enough.

**Test.** `ModelTimersTest.aLongTimerVouchesForAShortOneThatNeverFired`.
