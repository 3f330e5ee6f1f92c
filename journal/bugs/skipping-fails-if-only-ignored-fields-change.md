# Skipping or filtering rows fails if only an ignored field could show a mistake

Status: mended in 0.9.0. Both twins are now inconclusive, until the output says `writes: on-change` or `each-update`. So is a window that filters in its function, until a sum or a count is compared. `UnchangedRowsTest.ifNoUpdateOfTheTrialDoes_theSpecDecides` shows it. See [the decision](../the-spec-says-it.md). What follows describes 0.8.0.

**Found by** a model, mending [a wider case](ignored-field-fails-other-habits.md). An upsert has `breached: sum(x) > 1000000` and `written_at: ignored`, and writes a row only if it changes.
It fails as `lost` in a trial in which no update crosses the limit. So does a window that filters in its function, if no sum or count is compared.

**Cause.** A wrong twin loses every update, and its ignored field is the total. Both have the same contract, the same compared fields and the same lineage.

**What was weighed.**

| Option | Why not |
|---|---|
| Pass both, or call both inconclusive | A draft with no formulas ignores every total, and would no longer fail a job that loses updates. `UnchangedRowsTest` requires that it does |
| Read the ignored field, and excuse one that looks like a clock | `last_seen` looks the same, and is a total |
| Let another trial of the run show that updates are written | It mends a limit that is seldom crossed, and not one that never is. It needs a new kind of target in both judges, and was not built |

**Until then.** Write every update, or give a formula to a field that each event changes.
