# Rows that were minutes late passed if timers were rounded to seconds

Status: fixed.

**Found by** a model, testing the fixes to trials. A job waited 19 minutes for its model's 15, on a grid of 2 s.

**Cause.** Any grid of over a second was taken to explain the whole wait.

**Fix.** A grid explains one step. Beyond that, the wait counts as uneven. And timers that are the rows' times plus one delay, rounded up, count as a steady wait, which gets a second and not a minute.

**Dropped.** Treating those exactly as a steady wait would fail a batch that leaves a rounded while after its first row: with many keys, its timers fit the pattern.
So no checkpoint may have found a row written within half of the delay. A step that the timers only have from the windows before them is left to the rule for steady waits, for the same reason.

**Cost.** None in time. A job that adds a few seconds to each rounded timer needs a `max-delay`, as it does without rounding.

**Test.** `HeldRowsTest`.
