# The predicted siblings and the leads of SQL and logs

A review of 0.7.0 predicted siblings of its bugs, and testers left leads. A model went through those of scripts, recordings and chains on 0.8.0.
"Tried" is one run of the packaged product on Flink 2.2, with 1,500 events a trial.

## Predicted siblings

| Suspect | What holds it |
|---|---|
| A script may name any `table-name` | `AgreedTablesTest.ofAllValuesTypesAndSizesOnlyTheFreeOnesMayChange` |
| An idle time-out that is added after `init` is adopted | [It is, and that is open](bugs/changed-idle-time-out-is-adopted.md) |
| Any `TIMESTAMPADD` excuses a local zone | [Fixed](bugs/local-zone-not-refused.md) |
| Binary keys merge | `RecordedFileTest.aBinaryKeyIsNotTakenForText` |
| A renamed `or null` field reads as null | `LinkTest.aFieldThatNoRowHasKeepsARunFromPassingIfItMayBeUsed` |
| Two future stamps in a row hold a partition | `ArrivalsTest.strayStampsMoveNoOtherRecord`, with runs of up to 40 |
| `max.poll.records=0`, MySQL's truncation, `'08:00 today'` | `ClientSettingsIT`, [fixed](bugs/mysql-exceptions-are-not-the-drivers.md), `RelativeTimesTest` |

## Leads

| Lead | Result |
|---|---|
| `>` for `>=` against a `DATE`; a wrong `TIME` | The first passed, and is [fixed](bugs/date-limit-never-met.md) but for [the event time](bugs/some-dates-and-signs-are-not-drawn.md). Tried: 09:00 for 09:30 fails 8 of 8 |
| A lost `ABS` | It passed, and is [fixed](bugs/dropped-abs-passes.md) but for a total's |
| `NOT IN (SELECT …)` on the wrong column | Tried: fails 8 of 8 |
| A temporal join with `cdc-events-duplicate` | [Fixed](bugs/false-bad-watermark.md) |
| CSV files partitioned by a `DATE` fail | They still do, and by Flink's bytecode rightly. All four releases name the folder by the day's number, and the reader of 2.2 parses it as `yyyy-MM-dd`. The finding does not say so. Partition by `DATE_FORMAT` |
| A source's `FLOAT` is widened to `DOUBLE` | Tried: it passes into a `FLOAT` sink. Into a `DOUBLE` it fails, and the rows do change, from 496.4647216796875 to 496.46471460551203. Change `contract.ddl` too |
| `TIME(3)` into `TIME` | A source's `TIME` in JSON is refused by name. `OwnQueryIT` has the cast on all four releases |
| The plainest SQL chain, two windows, three jobs | Tried: 12 of 12, 8 of 8 and 4 of 4 pass. With a first job that repeats rows, the three fail 5 of 8 |
| Chained jars may name two topics | [By design](bugs/chain-passes-on-another-topic.md) |
| Iceberg's tables are matched by their last name | [Fixed](bugs/two-iceberg-tables-with-one-last-name.md) |
| `kcat`'s dump of `flink-risk` is refused | [Rightly, and the cure works](real-dumps-and-variants.md) |
| JSON that leaves out a member | Tried: read as null if the field says `or null`. Otherwise refused, with its line and that cure |
| A newer Avro schema, or JSON with trailing bytes, counts as unreadable | Fixed: [one](bugs/unlisted-schema-id-counts-as-unreadable.md), [two](bugs/recorded-json-misread.md) |
| `aborted` lines at a partition's end are dropped | [Fixed](bugs/last-aborted-lines-are-dropped.md) |
| Huge scripts take long to refuse | [Fixed](bugs/huge-script-overflows-the-stack.md) |
| `MATCH_RECOGNIZE` | Tried under `compare`: inconclusive, and it names `no-too-late-after-restore`. It was not run with that assumption |
| Containers, gzip, added columns | `RecordedFileTest`, `AgreedTablesTest` |
| A function's jar | `JobFunctionsTest` has a query's functions. No script with one was tried |

## Known problems of 0.7.0

| Problem | Now |
|---|---|
| A table or column that the file lacks; a format's options | [Each is a difference](a-script-is-held-to-its-tables.md). A spec with no file [is open](bugs/script-without-agreed-tables-passes.md) |
| A DDL that is wrong at `init` | [Marked, and no fix can know better](bugs/draft-copies-mistakes.md) |
| A query means Flink 2.3 | [It follows a script's release](a-query-on-each-flink.md), but for two compounds |
| Products past 38 digits, declared widths | [Fixed](a-query-knows-its-tables.md). Computed times before 1970 and folded `FLOAT` constants still differ, with no test |
| Nothing is aimed behind a log; an aborted transaction holds back no rows | Fixed: [one](bugs/nothing-is-aimed-behind-a-log.md), [two](bugs/aborted-transaction-holds-back-no-rows.md) |
| One late record excuses a wrong job | [Fixed](bugs/one-late-record-excuses-all-rows.md) |
| A finding about a topic is not shrunk | As it was, and the manual says so |
