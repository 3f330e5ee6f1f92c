# A script that skipped empty keys was inconclusive

Status: fixed.

Found by a model, testing the fixes to trials. `CHAR_LENGTH(card) > 0` "never came out false". [Owing both outcomes of such tests](text-function-test-unlisted.md) caused it.

**Cause.** `TextSamples` dropped blank guesses, and no key is drawn empty.

**Fix.** A free text or key gets the empty text if a test names it. It gets that and a space if only blanks make the test come out one way.

**Cost.** Such queries get other events.

**Test.** Three cases of `ConditionsTest`, in which the query without the test gives other rows.
