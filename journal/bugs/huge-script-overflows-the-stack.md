# A very deep type crashed the command, and a huge script stalled it

Status: fixed.

**Found by** a model, testing bad input. `ROW<` 3,000 deep printed a `StackOverflowError`. Neither 200,000 statements nor 300,000 unclosed comments got an answer in 20 s.

**Cause.** Types are read by recursion. Each statement counted its line from the top, and each `/*` searched to the end.

**Fix.** More than 500 open brackets are refused at their line. Lines are counted on from the last statement, and the first unclosed comment ends the tokens.

**Test.** `ScriptTest.bracketsThatNestWithoutEndAreRefusedAtTheirLine`. The two stalls have no test, which would depend on time.
