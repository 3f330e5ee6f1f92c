# A sleep moves the system's clock and not Flink's

Status: open.

**Found by** a model, testing the core.

**Kind:** false fail

**Promise:** clocks are simulated, sleeps are free; docs/determinism.md: "Any clock: it gets simulated time"

**Job:** right. It throttles with Thread.sleep (2% of each task's time), and holds each row for a second, by a timer at System.currentTimeMillis() + 1000. On Flink, that
is the clock of processing time. The output has max-delay: 1m.

**Expected:** PASS.

**Happens:** stalled-result in every trial. With no max-delay and 40,000 events, 7 of 8 trials are inconclusive.

**Cause:** runtime/World.millis adds all sleeps of all tasks, for the rest of the trial. TaskClock.absoluteTimeMillis, which Flink's timers go by, adds none. The two
clocks end ten minutes apart.

**Controls:** it passes without the sleep, and with the sleep if it asks the timer service for the time.

**Why it is open.** No fix has been tried yet.

**Test.** `checks/open-bugs/run core/sleeps-part-the-two-clocks` shows it on the packaged product.
