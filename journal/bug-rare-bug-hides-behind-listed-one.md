# A rare bug hides behind a listed one of its kind

Status: open.

Left by [the fix for a listed kind](bug-listed-kind-hides-new-bug.md). `--known` still exits with 4 for a second bug with the listed kind of finding if:

- it raises neither the share of failed trials nor the disagreements in a trial by clearly more than a quarter; or
- the lock file has no entry for that problem and number of events yet, as when it is not committed and CI starts from a clean checkout.

A trial keeps only the first finding of each kind, so the second bug may even be in another output, if the listed one always strikes first.

**What could mend it.** A finding for each output would narrow it. To close it, each failed trial must be traced to its cause, which takes tens of further trials for each.

**Test.** `KnownOptionTest.aRareNewBugHidesBehindACommonOneOfItsKind`.
