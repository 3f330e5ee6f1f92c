# No event lay on a stage's join bounds, or on a calendar's midnight

Status: fixed in 0.6.0.

**Found by** a model, trying the suspects of earlier rounds. In 20 seeds of 4,000 events, no pair of one key was exactly as far apart as an interval join's bound, or 1 ms further, and no event
was within 1 ms of midnight in the window's zone. So a stage that is wrong by 1 ms had nothing to fail on. I counted the events, and ran no such job.

**Cause.** `Boundaries` knew `contract.join` only, and took a calendar window for a tumbling one in UTC.

**Fix.** Half of the events that try for a boundary go to those of the stages. Each of the four pairs was then in 4 to 9 of those 20 seeds.

**Test.** `StageBoundariesTest`, all of which failed before.

**Cost.** Seeds of a graph with an interval join or a calendar draw other events, and the latter's depend on the JDK's rules for that zone, as its verdicts already did.
