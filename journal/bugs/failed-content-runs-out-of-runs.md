# Content that had failed ran out of runs

Status: fixed.

Found by a model, checking a record of clients' requests. With a new seed for each commit, an unchanged pipeline with a known problem was refused from its 1,001st commit on, under any label.

**Cause.** A new label always shared a commit that had failed, so as to keep the failure, even when that was full.

**Fix.** It starts afresh at half the limit, as other content does. `KnownFailures` carries the failure over, and now an alarm too.

**Cost.** Such a label computes its seeds again.

**Test.** `SharingTest`, with a limit of four runs.
