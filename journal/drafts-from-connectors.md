# Drafts take what the connectors know

## The problem

Drafts of public jobs failed right jobs on a CDC source and on `upsert-kafka`, and [led a wrong JDBC job to an empty pass](bugs/draft-ignores-what-connectors-know.md). The spec had words for all three. A script's draft used them, since it has the DDL, and a jar's draft did not.

## Changelogs and upserts

Each end of a job's sketch now says whether it is a changelog, and has its key if the connector holds one.

| Question | Options | Choice |
|---|---|---|
| Where is a Table API job's DDL? | Catch it as `main` runs, or read the connector that was planned from it | The connector. It is there however the table was declared, as in a catalog or a descriptor |
| Which columns are a sink's key? | The names of the rows that reach it, or those in its formats | The formats'. Rows have the query's names, such as `EXPR$1`. The connector's getters are lambdas, so each is called on a row that notes the column asked for |
| Is a Kafka topic that the job parses itself Debezium's? | Look for fields named `op` and `after`, or leave it | Left, since that is a guess from names. `flink-changelog` has such a topic. Its draft has a blank there, because the job throws on the samples |
| What is a CDC table's primary key? | A blank, or a marked guess | A marked guess, as for other inputs. Only the database knows it |

A changelog's samples are not tried on the job, since a sample has no envelope and no record key. So its time is a guess by type, where another input's is measured.
A CDC source sends no tombstones, so its draft assumes `no-null-values`. That key covers all inputs, so only an edit removes its mark.

The CDC job went from 5 failures in 8 trials to 8 passes, with 2,000 events.

## JDBC

The job has its `INSERT`, but not the table's keys, and those decide what a replay does. A table made up from the statement would follow the job's mistakes. So the draft has a blank for the table.
`init` still tries its draft with the stand-in, to learn the hazards and the kind of contract, and adds the blanks last.

The first version kept `guarantee: exactly-once`. But the right example overwrites its rows, which a stand-in never showed, and nothing in the graph says so. The guarantee is therefore a blank too, unless the Table API's connector has a primary key.
Under stages, an upsert's key needs its stage's formulas, so that job takes more edits than two. With them it passed 8 of 8.

With its table, the job that draws a random row id failed 6 of 8 trials. Its mended twin passed 8 of 8, once the input's key was changed from the guessed `id`, which then repeats, to the card.

## The unit of a recorded time

[Seconds were read as 1970](bugs/recording-in-seconds-passes.md). None of the rejected options was built.

| Option | Why not |
|---|---|
| Take small numbers for seconds | It guesses. Test data counts milliseconds from 0, and microseconds need a second threshold |
| Refuse only dates that look wrong | It has the same thresholds, and seconds since another epoch lie between them |
| Compare with the record's timestamp in Kafka | A file of plain values has none, and a backfill's is days off |
| Ask the job's timestamp assigner | That is the mistake which the contract should find |

So the spec says it, with `time-unit`, unless a timestamp type, a mapping or a script's DDL already does. This costs each recorded JSON input with numeric times one line, even if it was right.
The unit becomes part of the version's mapping as the spec is read, so stored specs and cases are unchanged.
