# A long timer passed untested if the same line also set short ones

Status: fixed in 0.6.0.

**Found.** By a model, reviewing [the fix for long timers](long-timer-that-emits-passes.md).

**How it showed.** One line sets a timer of a minute for some records, and of a day for others. The job forgets to clear its sum after a long one. No record met that state, yet the run passed.

**Cause.** `OwnTimers` told timers apart only by the code that sets them, and one that fired in time cleared its line.

**Fix.** `TimerLine` keeps how far ahead a line's timers were set. One that fires in time vouches only for those that are at most a quarter longer. If a longer one is left for the end,
the trial is [executed again over a longer span](../longer-spans.md). There the wrong job fails, and a timer for the end of the day is tested at its full length.

If no span holds it, the run is inconclusive unless some trial fires one of about that length. Trials tell each other only of certain lengths, from two minutes to 600 days.

**A second round.** At first those were eleven, and a run was owed the largest that was at most half the timer's. A model that read this page saw what that left. Beside a heartbeat that left no room for a longer span,
a timer of an hour vouched for one of seven, and the wrong job passed. So did a wait that doubles with no limit. Now each length is at most one and a half times the last, and a run is owed the largest that is at most four fifths
of the timer's. So no timer vouches for one of twice its length. Both runs are inconclusive, and name the line. A wait that doubles up to a day is tested, and passes.

**Test.** `LongTimersIT.whatALongTimerLeavesBehindIsJudged`, with `BY_AMOUNT`. `aTimerOfAnHourDoesNotVouchForOneOfSeven` and the test after it have the second round. `OwnTimersTest` has the rule, and a rare long timer among many short ones.

**What else.** A long timer still vouches for a shorter one of its line.

**Cost.** The stack is walked for the first 256 timers of each order of length, and for all until a line's longest has fired. A right job whose wait doubles with no limit needs `assume.harmless-expiry`.
