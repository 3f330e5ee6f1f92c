# A main method that exits on any throwable could never pass

Status: fixed in 0.6.0.

Found by a model, using the product. `catch (Throwable) { System.exit(1); }` round `execute()` made every trial inconclusive.

**Cause.** The host ends `main` by throwing an error from `execute`. The handler's exit was then held against the job, though in production it never runs.

**Fix.** Once `main` is being unwound, whatever would be refused only unwinds it further (`Submission`).

**Test.** `MachineHazardsIT.theTwinPasses`, with `exit-on-throwable`.

The find's script shows the bug on 0.5.0, and not after the fix. With the fix taken out, the test fails.
