# A wrong pattern passes beside a model

Status: fixed in 0.10.0.

**Found by** a model, testing the oracle.

**How it showed.** The job's regular expression rejects every real currency. No drawn text matches the model's either, so both always say no, and the values are called proved.

**Cause.** No mutant or aimed input covers a pattern, and a model's test that never came out true bars no pass.

**Fix.** A model's regular expression must match some event's text, or the run is inconclusive and asks for real values. `String.matches` is now held to the whole text, where a match of any part had counted.

**What is left.** No text is drawn from the pattern, so the right job needs that list too. A pattern that matches every text bars no pass.

**Test.** `ModelTextsTest.aRegularExpressionMustMatchSomeText`.
