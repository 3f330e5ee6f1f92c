# With `--known`, another size's unfinished trials were excused

Status: fixed.

Found by a model, testing the fixes to the gate. Duplicates were listed. At the nightly size the job also called `System.exit`, and that gate gave 1. The same commit at a small size counted those trials as known, and gave 4.

**Cause.** `KnownOption` asked whether failed trials had finished only of the gate's own run, though it took findings from all.

**Fix.** It asks that of every run whose failure counts.

**Test.** `KnownOptionTest.onlyATrialThatFinishedIsExcused` gives each ending to the run itself and to another, and expects one exit code.
