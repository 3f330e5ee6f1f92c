# When recorded records come, and where the faults fall

One odd stamp [emptied a test](bugs/one-old-stamp-draws-faults-away.md). That is two questions: which stamps are times of arrival, and where faults go if the true times are uneven.

## Which stamps to believe

| Option | Why not, or why |
|---|---|
| A narrower band around the quartiles | An hour ahead in a dump of two hours is inside any band |
| Compare with the neighbours | Two strays in a row defeat it, and replayed dead letters come in runs |
| The least stamp of all later offsets | It mends future stamps, but one old stamp pulls all before it to the start |
| **A longest subsequence of each partition's stamps that never falls** | Chosen. It has no threshold, and treats old and future alike |

A stamp that is ahead by no more than the input's `disorder` is believed too, so ordinary jitter brings no record before its own time.
The work is in the scratch pages, since a file may have millions of records.

## Where the faults fall

No offset contradicts a month of silence after a partition's first record, or in the middle of a dump.

| Option | Why not, or why |
|---|---|
| Cut silences short | The least code. But a time to live that ran out in the silence may be the very incident, and a job that compares events with its clock would fail wrongly |
| Call the run inconclusive | It decides nothing, and real dumps have nights |
| **Play the silence, and move checkpoints and faults** | Chosen. `Traffic` maps a time of an even plan to where the same share of the records has come |

That is done only if a quarter of the trial has over two thirds of some input's records. A case keeps a few records and not their pace, so its checkpoints are even.
Moving them for every recording would keep more cases from failing on their own. Inputs weigh alike, or a large generated one would take the faults from a short recording.

Under `compare`, no input may go idle, and the whole trial was sped up until its longest silence was harmless. A month of silence thus put two hours into a few milliseconds. The records are now evened out first.

A dump of over 100 records that took less than 19 seconds is drawn out to that, since checkpoints are at least a second apart. A slow producer could do the same.
