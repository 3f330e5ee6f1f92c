# Only the first window of a graph got late events

Status: fixed in 0.6.0.

**Found by** a model, testing the oracle. A job that gave its second window 10 minutes of lateness in place of 30 passed 20 of 20
trials, with `late events routed: pass`.

**Cause.** All delays and probes followed one stand-in window, and one set of routes answered for all stages.

**Fix.** Each late event is aimed at one of the windows that take its input's events, and seeds take turns at their boundaries.
Routes are kept by stage. In a graph with several stages in event time, a window that no late event or no update reached is a gap
of its own, and is required if late events can reach it.

**Test.** `WindowsOfStagesTest` and `ResultGapsTest.aLateEventAtOneWindowAnswersForNoOther`.

**What lost.** Aiming delays at roll-ups too: an event beyond the first window's lateness never reaches them, so that would only
thin out the useful ones. **Still so:** the default span follows the first window, and watermarks are pinned on a boundary only
for windows of the first input. A window much longer than the span can make the run inconclusive, with the cure named.

**Cost.** Seeds of a graph with several windows on one input draw other events than in 0.5.0. Each window gets a share of the late
events.
