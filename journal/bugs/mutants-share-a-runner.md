# A job's mutants shared a runner

Status: fixed.

Found by a model, reading the code. A local `strength` ran many mutants in one JVM, so what one left behind could kill or spare the next. Nobody saw a wrong score. On a cluster, each already had [its own runner](../one-commit-per-runner.md).

**Fix.** `LocalArena` uses ordinary slots.

**Cost.** A cold JVM for each mutant. A large job's total has not been timed.

**Test.** `StrengthIT.aWrongFormulaSurvivesASpecThatIgnoresItsField` counts the JVMs. Its command started one before the fix.
