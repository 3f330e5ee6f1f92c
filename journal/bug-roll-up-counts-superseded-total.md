# A roll-up may count an extended session twice

Status: open.

**Found by** a model, testing the core.

**Kind:** false pass

**Promise:** roll-ups, nothing twice, lineage reconciles; docs/stages.md: each record "counts once", and "A window over those minutes must count 55, not 95"; spec.md:
updates: replace

**Job:** rolls sessions with allowed lateness up into tumbling windows. A late event extends or merges a session that has fired, and moves its end into the next window.
Its old total stays in the earlier one, so its events count in both.

**Expected:** no pass, or the gap is named.

**Happens:** PASS, "proved out: values, duplicates, loss". In seed 1 the windows' last rows count 3,212 of 3,000 events.

**Cause:** graph/NewestTotals.put and takeOut look for the superseded total only inside the one later window that the new total falls in, so the oracle counts twice as
well. A job that keeps a total whose update a filter between the stages drops also passed (8 trials, not in this script). By reading, so would an update that changes the
later stage's key.

**Control:** with no lateness no total is superseded; the seed passes, and its rows count no more events than there are.

**Why it is open.** No fix has been tried yet.

**Test.** `checks/open-bugs/run core/roll-up-counts-superseded-total` shows it on the packaged product.
