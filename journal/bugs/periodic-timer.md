# A periodic event-time timer looped at the end of a trial

Status: fixed in 0.6.0.

**Found.** By a model, trying suspected bugs. A right job with a heartbeat was inconclusive, and was told that it loops.

**Cause.** Under the maximum watermark each new timer is due at once.

**Fix.** In an endless job, under that watermark, a timer that is a span, a window and its lateness past the last event sets no other. A model's
timers then stop at the same time. Flink's own windows, joins and SQL operators are left alone, as their timers come to an end.

**Test.** `GentleEndIT.aPeriodicEventTimeTimerComesToAnEnd` and `aModelsPeriodicTimerEndsWithTheJobs`.

**What else.** A finite last watermark was the first idea. But a timer that is rightly set a week ahead would then never fire, and its rows would be
`lost`.  The run on real Flink was the finder's, and was not repeated.

**Cost.** A hand-written chain of timers that ends only after that point is cut. If rows are then missing, the trial is inconclusive until the span is
raised.
