# An input is a log, whoever wrote it

In 0.6.0 only a seed could make an input. Of what a team's four jobs (written by a model) lacked, chains came first and real incidents second.
This page is about the mechanism that both share. [Chains](chains.md) has what is theirs alone.

## The seam

`InputLog` is records with their true values. `LoggedWorkload` puts logs in the place of some of a seed's inputs, and nothing after it can tell.
The oracle changed in four lines, all of one kind: an input that gives no result is no longer suspect.

| What the job is given | Why not, or why |
|---|---|
| Records written anew from their true values | It is the least code. But an incident is often in what the contract does not describe: a field, a spelling, a header |
| **The bytes as they were sent** | Chosen. Only the schema id in Confluent's frame is the trial's |

An event has a spare value, which the oracle already carries wherever it needs a list or a map. For a log it holds the record's address.
So excerpts, keys, headers, opaque fields and aborted records all find their bytes with no new plumbing.

The oracle reads Avro with the *writer's* schema, and matches fields by name. Avro's own resolution ignores logical types,
so with it the oracle would misread a changed scale just as the job does.

The spec is then *settled*: its events, keys, span and partitions become the log's. Generated inputs beside it take its keys and its clock.

## A file in a commit

| Option | Why not, or why |
|---|---|
| In the spec, as `pipeline.files` are | A spec has at most 7 MiB, and lies in the replicated log |
| A new kind of artifact | Upload, retention, sharing between workers, backups, the content digest and replay would each need it |
| **Zip files of 64 MiB, listed before the jars** | Chosen. No line changed in the coordinator, the worker or the protocol |

The price is that "the jars" now holds things that are no class path. `strength` put its mutant first in that list, and so would have shifted the archives.
`LoadedSpec.classPath` and `withFirstJar` are now the ways in. A file is also packed again by each command, since a cache would leave production's data in a user's home.

## Outside the heap

`Texts` lists at most a million strings, and two million trades have two million ids. A log's records, rows and string table lie in `Pages`:
8 MiB of heap, and then a mapped scratch file. A runner's memory limit counts no mapped file. Only the table of keys is in the heap.
A file of 2.1 GB, with 7 million records and as many different strings, was packed and read in a heap of 128 MiB, in 192 CPU-s. No trial was run on it.
Each runner reads the file for itself, once. Sharing that between a worker's runners is not done.

## When records come

A seed gives each partition a period and a phase at which it flushes. So a record's arrival depends on no neighbour, and a shrunk case keeps its times.
A stamp more than 400 days outside the quartiles does not move the clock. Otherwise one record of 1970 would put all faults into 56 empty years.
That was too little: see [when recorded records come](recorded-arrivals.md).

First, a file with no partitions had one. The first sweep of generated jobs refused a right one for it: three readers, one partition, no idleness.
Such an input is now padded with empty partitions, and the job is checked against the settled spec as it is opened.

## Cases

A case of generated events refuses edits. A case of a log saves *every* input as recorded lines, the generated ones too, and is run once more to see that it still fails.
That gave the best test for free: generated events, written as lines and read back, must be the same to the byte. It covers eight shapes of input.

| 2,000,000 trades, 596 MB of `kcat -J`, one tie that `HALF_UP` rounds wrongly | Wall time since the start, on a machine with a load of 60 on 32 cores |
|---|---|
| Packed, read and failed, with a heap of 1 GiB | 89 s |
| 1,411 events left | 156 s |
| 4 events and no fault, saved | 204 s |

## What went wrong

- **Times.** The reader took the contract's pattern, `.SSS`, literally. Flink writes as few digits as it can, so the plainest chain of two scripts failed in 8 of 8 trials.
  The round trip could not see it, since it only reads what Tidemark's own writer spells. Nulls in a script's columns were the same kind of mistake:
  a field's description says what to *draw*, and a log may hold more.
- **A late record under a query** failed a right script in 3 of 8 trials, and was inconclusive in others. A comparison excused a record only if it was behind what its source had sent,
  and a restored source has sent nothing. Lateness is now also read from the log itself. The price: with such a record, a query finds no wrong total in that job.
- **Rows that wait for the end.** At first a log was excused every case that it did not reach. A generated mutant that holds each row for three days then passed on a recording.
  With over 100 records, that one case is now owed. The price: a right job whose rows all wait longer than the log lasts is inconclusive too, unless a model judges it.
- **Codecs.** The module's tests read compressed containers, and the packaged product threw `NoSuchMethodError` on Snappy: there, an older Commons IO won. An end-to-end test now reads a compressed one.
- **Microseconds.** True values are whole milliseconds, so a job that copies finer digits into JSON looks wrong. Such a failure is run again on records without them,
  and is inconclusive if that passes. A pass would hide a job that drops them as unreadable.
  At first a job that *cut* the digits of a copy passed. Three seeds in eight now also run on records that are written anew, with drawn digits. So does a job that could round its event time. Not tested is a time in the first millisecond of a second, which the check takes for a constant: my first test had just such a time, and the cut passed.

Of 39 respellings of a file (encodings, line ends, quoted numbers and the like), none was misread. 24 gave the same events, and 15 were refused with the cause.
Those include a time with a space for its `T`: the job gets the same bytes, so the oracle must not be more lenient than the contract's spelling.

Debezium's envelopes are refused. A dump begins in mid-history, and the oracle's rules for changelogs assume a lawful one.
