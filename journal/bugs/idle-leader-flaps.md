# An idle leader handed over every three seconds

Status: fixed in 0.6.0.

**Found by** a model, testing the core. One follower was silent and no worker called.

**Cause.** The leader asked its followers to call back, waited 1.8 s for the silent one, and then found the other's call older
than its limit of 1.2 s.

**Fix.** It hands over only if no call at all has come since it asked.

**Test.** `QuietFollowerTest.anIdleLeaderStays`.

**Cost.** None.
