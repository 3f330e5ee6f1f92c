# A listed problem hid that no trial could finish

Status: fixed.

Found by a model, testing the gate. A job repeated some rows, which was listed, and then called `System.exit` in every trial. The gate exited with 4.

**Cause.** A trial with a finding counts as failed however it ends, and the command looked only at the count of inconclusive trials.

**Fix.** A list excuses only a trial whose ending is `finished`, the one ending that can pass. That was too strict at first: a rescale that drops a pending transaction loses its rows and leaves it open, which is one defect. So `unresolved` is excused beside a listed loss.

**Sibling.** Reading the harness showed that the ending is not enough. A failed trial ends as `finished` even if the spec is an unconfirmed draft, or lacks an assumption that a pass needs. Such a trial now has a coverage cell under `undecided/`.
Giving it the ending `unassumed` was dropped: every failure of a first draft would print a page of hazards below its finding.

**Cost.** Listing a crash loop no longer opens the gate.

**Tests.** `KnownOptionTest` tries every ending, and `GateRuleTest` and `BesideAFailureIT` the cell.
