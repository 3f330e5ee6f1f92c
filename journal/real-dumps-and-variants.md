# Dumps from the real kcat, and files as people save them

**Problem.** Every test of a recording used lines that we had written ourselves. A model tried real dumps on 0.8.0, and found no misread file.

## The examples' topics

A producer sent one seed of each example, at 3,000 events, to a Kafka 4.2.0 broker: the bytes, keys, headers, partitions and timestamps that a trial has.
`kcat -C -e -J` (1.7.1, librdkafka 2.0.2) dumped each topic. A script found every payload of the dumps below equal to what was sent, binary Avro and damaged records included.
Each example then ran four trials with its own spec, and `workload.inputs.NAME.recorded`.

| Example | Recorded inputs | Result |
|---|---|---|
| `flink-json`, `flink-sql`, `flink-jdbc`, `flink-visits`, `sessions`, `sliding` | All | 4 of 4 pass |
| `flink-risk`, `reference`, `field-reports` | Both, and three lines name their `"version"` | 4 of 4 pass. With `bug=late-dropped`, `flink-risk` fails 4 of 4 |
| `flink-risk`, `reference` | Both, as dumped | Refused: "several versions can read the records of schema 487864" |
| `flink-changelog` | `owners`, an upsert topic | 4 of 4 pass |
| `flink-desks` | `marks` | 4 of 4 pass |
| `flink-changelog`, `flink-desks` | `accounts` (Debezium), `fills` (a codec) | Refused by name, as the manual says |

The refusal of `trades` is right. Its versions 2 and 3 have the same four numbers with two of them swapped, and only the registry knows which id is which. The message's cure worked.
One topic that was not played, `accounts` of a second seed, had 39 records fewer than were sent. The producer's errors were not read, so that was not traced.

## Variants

A script wrote samples again with one change each: line ends, numbers and dates in other spellings, nulls, stray lines, odd paths. Each was read with `SpecFile` and `RecordedFile`, and its spec or true values compared with the sample's.

| Samples | Variants | Same | Refused, with the file and mostly the line | Other values | Crashes |
|---|---|---|---|---|---|
| Eight bare JSON records, and eight lines of `kcat -J` | 64 | 34 | 28 | 2 | 0 |
| The specs of `flink-json`, `flink-risk` and a script | 77 | 41 | 36 | 0 | 0 |

Both other values are right: a null that was put in on purpose, and a key with decomposed accents, which is other bytes to a job too.
All were read in one JVM, so the variants for another locale or zone show nothing. Avro containers are binary, and got no variants.
