# A model's regular expression lost its flags

Status: fixed in 0.10.0. No release had it.

**Found by** a model, testing [the fix for wrong patterns](wrong-pattern-beside-a-model.md).

**How it showed.** A right job's model had `Pattern.compile("refund", CASE_INSENSITIVE)`, and a third of the notes were "Refund". The run was inconclusive, since "no event's text matched it".

**Cause.** `TextWatcher` got only the pattern's text, and compiled that again.

**Fix.** It gets the flags too.

**Test.** `ModelTextsTest.aRegularExpressionKeepsItsFlags`.
