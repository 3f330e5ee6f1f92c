# A listed kind of finding hid a new bug

Status: fixed. [A rarer bug can still hide](rare-bug-hides-behind-listed-one.md).

Found by a model, reading the code, and shown by one that tested the gate. A loss in one trial of twenty was listed. A commit that lost rows in nearly all trials exited with 4.

**Cause.** An entry was compared by pipeline, kind, output and stage, and said nothing of how much was known.

**Fix.** The first gate that an entry opens notes the problem's extent in a lock file beside the list: how many trials had it, and the most disagreements in one. Each later run of that many events is held to both, by Fisher's exact test at 1 in 10,000, with a least rise of a quarter.
Each run is tested alone. Pooling the failed runs of a content would overstate the rate, and so would the seeds of `--failed-first`.

| Dropped | Why |
|---|---|
| The cause that `explain` names | It is found for three seeds, within a time limit |
| The faults that all failing trials share | Nearly every trial has a kill, so a few samples share one by chance |
| A rate that each entry must state | Every list would be refused, and people would write 100% |
| The pipeline's last run on the cluster | A second push would make the new bug the measure, and local runs have none |

**Cost.** A file to commit. A change that makes a known bug strike more often stops the gate until its entry in that file is deleted.

**Test.** `KnownOptionTest` draws 200 synthetic runs each of an unchanged, a more frequent and a larger loss.
