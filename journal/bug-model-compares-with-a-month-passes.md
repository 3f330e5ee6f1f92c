# A job passes with 20 days where its model, which sets no timer, has 30

Status: open.

**Found.** By a model, while [outlasting durations](outlasting-durations.md).

**How it shows.** A model lets a key's event through once in 30 days, by comparing times. A job that does so once in 20 passes, and nothing is listed as not checked. With a day in the model, a run of fewer than 8 seeds can pass too.

**Cause.** Such a length is in no contract and no timer, so it is no target. One seed in 8 outlasts a day on a guess. A guess of a month cost too much.

**Way around.** Set `workload.span` to three times the length.

**A way to mend it.** Let seeds draw longer spans, with no second execution, or let a contract name its model's longest duration.

**Test.** `DurationsIT.butAMonthIsNeverOutlasted`.
