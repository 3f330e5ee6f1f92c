# The last row of an upsert

**The problem.** An upsert was checked as at-least-once, plus an order among the rows of the surviving history. Rows from a
rolled-back history were left out of that order, since "no sink without transactions can prevent" one being last. But a reader's
table does not know which history wrote a row.

I wrote the histories down as tests before changing anything. Four of them gave the wrong verdict:

| History | The table ends with | Verdict was |
|---|---|---|
| A zombie writes an older total after the complete one | a stale total | pass |
| A rolled-back history writes a partial total, and the replay nothing | a partial total | pass |
| A rolled-back history writes the complete total, and the replay stops at an older one | a stale total | pass |
| A batch of two updates is sent again, in order | the right total | fail |

**The rule now** is the reader's: each total keeps its latest write from any history, and the complete one must be the
latest. This also works without lineage, where the order was not checked at all.

**Options.** Excusing zombies would keep every unfenced sink green, but the table really is wrong, and a sink can be fenced.
It is a finding, and `faults.exclude` is the honest way out. A record of each window's last row beside the model would have
cost an object for each window; the totals already had a slot for a sequence. Panes are no longer retired under an upsert, because
a lag in event time cannot bound when a zombie writes. They spill like any others.

**One rolled-back last row is right:** the complete total with late events that the replay found too late. It is told by
its count, which must exceed the total's by no more than the events that the window skipped.

A wrong guess: I expected ordinary Flink jobs with an at-least-once sink to start failing now and then. One with ten minutes
of lateness and 20% late events passed 100 of 100 trials. The four histories above are only shown at the oracle.

## After an interval join, and under `drop-updates`

**The problem.** Both were left out, and listed as gaps. Under `drop-updates` no total is surely last. After an interval join a
rolled-back row's lineage is an unknown total plus an unknown partner, so nothing said which of the reader's rows it replaced.
Of eight histories written down first (`JoinedUpsertTest`), six passed that should not, and two right ones failed.

**A floor** replaces "the complete total": the total that is owed, or a newer one that the surviving history wrote. One more bit
in a total's mark says who wrote it.

| Option for the floor | |
|---|---|
| The newest total that any history wrote | Fails a right job: the replay may drop an update that got through before the crash. The old rule did this to a late partner |
| The total that is owed | Under `drop-updates` that is the first, so a zombie passes |
| Refuse `upsert` with `drop-updates` | Shuts out every Flink interval join with an at-least-once sink |
| **The newest that the surviving history wrote** | Fails only if a reader sees it go back |

**Whose row it is** is told by the fields that depend on the partner and on no total, since a reader can key by nothing else.
Partners that look alike are each tried; if they disagree, the trial is inconclusive.

**Not built:** computing a rolled-back row's values again. Its events would be a prefix of each partition's, and the search is
the product of their lengths. The count is kept, and without lineage the trial is inconclusive where it used to pass.

A wrong guess: that the events of any history are the surviving ones plus those too late. After a rollback to an older
consumer, the replay may be unable to read one. Those are counted too.

A Flink interval join with an at-least-once sink, 20% late events and four crashes passed 400 of 400 trials without zombies
(`FlinkHostIT`, `-Dseeds=200`, tumbling and session windows).
In 350 more trials with zombies pinned to the join, none wrote a stale last row, so that is again only shown at the oracle.

## Without lineage, in 0.9.0

**The problem.** A JDBC sink's rows have no lineage. A zombie that counted an event which its successor found too late leaves the right last row above, but nothing told its count.
So 4 of 2,000 trials of `flink-jdbc` were inconclusive, and a gate could never pass. With six pinned zombies it was 8 of 24.

| Option | |
|---|---|
| Read the row's `count()` field | Only for outputs that have one |
| Try the subsets of the events that were left out | Exponential |
| **Ask `UndoneTotals`** | It already replays each rolled-back history, to see that the row is one of its totals. It now keeps the counts of those that fit |

The rule is then the one with lineage. All 24 pass. It also decides the other way: a zombie's older total in a window with a too-late event was inconclusive, and now fails.
An upsert under `stages` had the same gap, and `UndoneRecords` the same knowledge. There a row with more events now passes. One with fewer stays inconclusive, since only its first look-alike is known.
