# The mended guard made a right job fail after a far-ahead stamp

Status: fixed in 0.6.0.

Found by a model, trying to break [the guard's fix](kept-watermark-has-no-way-back.md). No release had it. A guarded job on one partition failed with `window-reopened` in about one trial of 700, and had no cure left to apply.

**Cause.** The edge case `far-ahead` stamped an event up to a year ahead. The guard now forgot such a watermark at a restore, so that the job recovers, while the oracle holds a job to every watermark that it has reached. Both cannot be had: forgetting reopens windows.

**Fix.** The two now meet at a line. The guard forgets only what is over 32 days ahead of its records; we withdrew its second rule, of an hour past the clock. An input with no `max-ahead` gets a stamp of at most 26 days ahead, which
still passes the 24.8 days that an `int` of milliseconds holds. An input with `max-ahead` gets up to a year, as before.

**Options that lost.** Letting the oracle accept either outcome means a model of reopened windows, in every checker. Making the stamp a partition's last event leaves other partitions' events to come after it.

**Test.** `FarAheadIT`, which is the find's case. The find's script failed before the fix; the test was not run without it.

**Cost.** In production, a wrong timestamp that is between an hour and 32 days ahead stays in force through restarts, until the guard is reset. It logs what it makes late, and how to reset it.
No trial shows what a job with no `max-ahead` does after a leap of more than 26 days. One whose `max-ahead` is above a month can still meet this failure.
