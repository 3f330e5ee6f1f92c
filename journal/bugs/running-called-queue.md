# A run's first failure fell in its time in the queue

Status: fixed in 0.6.0.

Found by a model, reading the dashboard in a browser. The page said "queue 13.5 s", and "first failure after 3.0 s".

**Cause.** A few trials may be leased ahead of a run's turn, and they set no mark.

**Fix.** They set the marks like any other, so the queue ends at the first lease, as the glossary says. The first attempt only cut the phases off at the first failure when they were shown, which left out
an early trial that passes. That cut stays, for the runs that older releases saved.

**Test.** `PhasesTest` for the marks, and `PagesAgreeTest`, in Chromium, for the cut. Each fails with its part taken out.

**Cost and limits.** After such a trial, the wait for the run's turn counts as running.
