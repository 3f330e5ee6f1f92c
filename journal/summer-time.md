# The hour that summer time skips

**Problem.** Flink's JDBC connector sends a `TIMESTAMP` through the JVM's zone. In Berlin, 02:00 on 2024-03-31 is stored as 03:00, and overwrites that row. `desk-pnl` rightly failed 1 trial in 289 for it. But three things were wrong:

- The finding blamed the faults, and named no zone.
- Our cure said to set `TZ`. With `TZ: Europe/Berlin` both runs of a comparison moved the row, and the job passed.
- The manual said to use `timestamptz`. For a SQL job, that moves every row.

| Option for a named zone | |
|---|---|
| Run the baseline in UTC | Fails a job that means its rows in local time |
| Watch `Timestamp.valueOf` for a time that does not exist | One idiom of several |
| Refuse zones with summer time | Many teams have one |
| **Run the baseline at each of the zone's two offsets.** An output that is the same at both must be the same in the zone | No look at the code. It costs two more executions, only in trials within a day of a change |

A job that asks the machine's zone *whether* it is summer would fail wrongly. It can name its zone in the code.

**A wrong guess.** I took the drawn calendar turns for enough. They are instants, and the mistake needs the events' times, read in UTC, to be in the skipped hour. That holds for Berlin only by luck: New York's turn is at 07:00 UTC.
So the new edge `skipped-hour` crosses the named zone's own gap in one seed of ten. It is an edge of its own so that stored cases keep their events.

**Saying why.** A failing trial near a change of its machine's clocks runs once more at a fixed offset. If that passes, the finding names the zone, the day and the cure, which is now UTC.
Doing that for every failure in a drawn zone would have doubled four failing trials in five, so a constant offset is still left to `explain`.

**Test.** `SummerTimeIT`.
