# A job that orders microseconds by their milliseconds passes

Status: open.

**Found.** By a model, writing a job as a team would.

**How it shows.** A contract says `lastAt: max(at)` of a `timestamp-micros`. The job compares whole milliseconds, and so keeps the first of two events within one. It passes, and nothing is listed as not checked.

**Cause.** Every time of a trial has the same digits below a millisecond (`FineDigits`), and the contract computes with whole milliseconds. So a copy is held to having such digits, but not to having those of the right event.

**Way around.** None is known.

**A way to mend it.** Let the digits be a function of the event, so that the two of a `ties` pair differ. Carry them in a hidden slot beside the time, which `max`, `min`, `greatest` and `least` compare too, and give a query's timestamps the same.
The row's exact value can then be predicted, and `CutTimes` can go. A choice by event time, as in `last` or an as-of join, must still go by milliseconds, as Flink's does.
Varying the digits alone is not enough: no rule would know which event's digits a row owes.

**Test.** `FineTimesIT.butNoJobIsHeldToTheDigitsOfTheRightEvent` has a simpler job with the same cause, which writes one fraction for every time.
