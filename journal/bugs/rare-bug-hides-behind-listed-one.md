# A rare bug hides behind a listed one of its kind

Status: mended in 0.9.0. A problem with no entry in the lock file now gives exit code 1 (`KnownOptionTest.aProblemWithNoEntryInTheLockIsNotExcused`). That counts cannot tell two bugs with one finding apart is a limit, which the manual states. See [the decision](../the-spec-says-it.md). What follows describes 0.8.0.

Left by [the fix for a listed kind](listed-kind-hides-new-bug.md). `--known` still exits with 4 for a second bug with the listed kind of finding if:

- it raises neither the share of failed trials nor the disagreements in a trial by clearly more than a quarter; or
- the lock file has no entry for that problem and number of events yet, as when it is not committed and CI starts from a clean checkout.

It must be in the listed output, since [each output has its own findings](listed-output-hides-another.md).

**What could mend it.** Each failed trial must be traced to its cause, which takes tens of further trials for each.
