# A script that skips empty keys is inconclusive

Status: open.

Found by a model, testing the fixes to trials. `CHAR_LENGTH(card) > 0` "never came out false". [Owing both outcomes of such tests](bug-text-function-test-unlisted.md) caused it.

**Cause.** `TextSamples` drops blank guesses, and no key is drawn empty.

**Why it is open.** No fix has been tried yet. The reason names an assumption that lets the run pass.

**Test.** `checks/open-bugs/run trial/test-for-an-empty-key-is-never-met` shows it on the packaged product.
