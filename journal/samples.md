# Growing a sample of real records

## The problem

Of 29 public jobs, 19 got a verdict from a draft, and nearly every edit that they needed described the input. Three drafts failed right jobs, on records that production never has.
A recording has real records, but 300 of them leave no room for faults, and every seed plays the same ones.

## Options

The first three were ruled out on paper.

| Option | For | Against |
|---|---|---|
| Let `init` measure ranges and symbols, and write them as `fields` | No trial changes | It loses what holds between fields and between a key's records, which is why drafts failed right jobs |
| Write a long recording for each seed, with shifted times and renamed keys | It reuses the reader of recordings | Each trial would write and parse 2 million records. A log has no late events, no probes and no longer spans, and its targets are excused |
| Send the file to the runner, and read it there | The spec stays small | Seven callers make a workload from a spec alone. Each that forgot the sample would silently draw random values |
| **Read it when the spec is loaded, and deal a seed's events out to copies of it** | Every edge case, fault and shrinker works as it did, and a case holds its records | The spec holds up to 1,000 records. The spec's module finds the reader as a service, since that depends on it |

## How it works

The spec is read twice. First `SampledFields` fills in the types that the JSON shows, and the reader of recordings gives true values by those. So a sample takes every form of a recording, with the same errors.
Then `SampleReader` narrows each field to the values that it has, so that a threshold is owed only if the sample's range holds it.

`CopyDraw` deals a seed's drawn events out to copies, as [lives](life-cycles-of-keys.md) are dealt. Eight to ten bytes are kept for each event. A key or an id is the copy's number times the count of such values, plus the value's place. So nothing is stored for a name, and inputs agree on them without knowing of each other.
A JSON record is written from its own bytes, with holes for what a copy changes.

**What is an id is not guessed at run time.** An amount in cents may differ in every record too. The spec lists `ids`, and `init` drafts the list with a mark.
**The spec says the unit of a time.** `init` proposes the one that gives a date of our days, and at first did so with no mark. The line is now marked, and gives the date of a record.
It also says how the job's timestamp assigner was seen to read the field. Taking the unit from the assigner alone was ruled out, since a wrong unit is a mistake to find. Where the two differ, only an edit removes the mark.
A sample whose times fall outside 1980 to 2100 is refused.

## What went wrong

- **The first dealing played the most overdue row, and began a copy only when none was due.** Copies then began in waves, which kept each other waiting. In a sample with gaps of 30 s, fewer than 80% of the gaps were within a fifth of that. With copies that begin at an even pace, 7,092 of 7,999 are.
- **A draft of stages passed jobs that had lost their state.** With no formulas it checks no value. `flink-json` with its volume in a field passed 8 of 8 trials, and so did `exposure` with its limits in a field. A draft with samples now tries `compare` first, and `--stages` gives the other.
- **One repeated record in the sample made `exposure` with lost state inconclusive in 8 of 8 trials.** The repeat became resends, a resend was late, and a comparison then blames nothing. The first fix gave such an input no resends, and so a draft passed `exposure` with its seen ids in a field. [The second](#resends-that-are-never-late) sends them at once.
- **`init` did not find the field `emitted`,** which differs between any two runs. The sink is at-least-once, so the first trial failed with a duplicate before the rows were compared. The trials of a draft now take the sinks as they are.
- **`init` took Flink 1.20 for `exposure`,** from the POM of the guard in its jar. It now reads only a POM of the job's own group or name.

One more came later. A script implies a key, and for one with no `GROUP BY` that was `quantity`, which it multiplies by. Renaming that made nonsense of the records, and the run still passed. A script now keeps its keys unless the spec says otherwise.

## Resends that are never late

A job that forgets its seen ids does harm only if a restore falls between a record and its resend. A comparison can blame the faults only if no record was late.

| Option | Why, or why not |
|---|---|
| Draft a stage with `deduplicate-by` | `init` would have to guess that the operator deduplicates, and stages with no formulas miss all other lost state |
| Resend within the input's disorder | The original may already be that far behind, so each resend would need its time worked out. With no disorder there would be none |
| Repeat the id with a new time | No producer does that, and a right job may rely on it |
| **Repeat the record just before** | No watermark has moved since that one, whatever the disorder. The chance that a checkpoint falls between the two is just the share of resends |

So the share is high: `init` drafts 20% if the job takes a key that tells all its tried records apart, however it computes that key. If the job then keeps throwing, the draft has none.
Samples that share keys are copied in step, so their shares now allow for the events that resends take.
`exposure` with its seen ids in a field fails 4 of 8 trials of 20,000 events. One is inconclusive, and three pass.

## Results

Each job was drafted by `init` from its jar and a made-up dump of 300 records a topic (30 for `limits`), with no edit but the marks. The mistakes ran at 20,000 events.

| Job | At 2 million events | Sink at-least-once | State in a field |
|---|---|---|---|
| `flink-json`, with its sink exactly-once | 3 of 3 pass | 4 of 4 fail | 4 of 4 fail |
| `breach-alerts` | 3 of 3 pass | 8 of 8 fail | 7 of 8 fail, and one is inconclusive |
| `exposure` | 3 of 3 pass | 8 of 8 fail | Its limits: 4 of 4 fail. Its seen ids: 4 of 8 fail |

All three were drafted again once drafts had resends, on new dumps. Each passed one trial of 2 million events, and failed 3 of 3 trials with an at-least-once sink.
With its state in a field, `breach-alerts` failed 3 of 3. `flink-json`, and `exposure` with its seen ids there, each failed 2 of 3, and the third was inconclusive.

84 variants of two samples, as editors and other tools would save them, showed no misreading. Those that changed a value gave that value, and the malformed ones were refused by their line.

## Not done

- The guesses of `Layouts` and `FieldFlow` stay, since a draft without a sample still needs them.
- A key of several fields, a changelog and lines of text are refused.
- The lists, maps and bytes of Avro and Protobuf are drawn, and not copied. A time or an id inside a JSON list stays as it is.
