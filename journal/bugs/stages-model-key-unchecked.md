# A model stage took the job's key for the contract's

Status: fixed in 0.6.0.

**Found by** a model, testing the oracle. A job that kept its positions under a hash of the account passed, with every position
wrong.

**Cause.** The model was shown each record under the first account that had come with the job's key, so it repeated the job's
mistake.

**Fix.** `KeyPairs` binds the stated key to the job's one to one, for windows and models alike. Deduplications and joins were not
affected: they compute by the stated key.

**Test.** `ModelStageTest.theJobMustHaveItsKeyAndTellItsStreamsApart`.

**Cost.** Two more longs for each key. A spec whose `key` is not the operator's now fails.
