# A draft of stages passes a job that loses its state

Status: fixed in 0.10.0.

**Found by** a model, testing the connectors.

**How it showed.** A job keeps each balance in a field, so each restart sets it to 0. Without a sample, `init` drafts stages with no formulas. The result says `NOT PROVED`, and the exit code is 0. The draft of `init --compare` fails that job.

**Cause.** Stages with no formulas check no value, and that gap bars no pass.

**Fix.** In one seed of four, `UnstatedValues` also compares the job with its own run without faults, on 2,000 events of which none is late. It does so for each output of results that has no formulas. A difference makes the trial inconclusive, and the reason shows the row. It is no failure, since the spec has not promised equal rows.

**What is left.** If the comparison gets no verdict, as for rows that depend on timing, the values stay unchecked. So they do behind a recording.

**Test.** `UnstatedValuesIT`.
