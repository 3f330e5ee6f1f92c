# A transaction that was never prepared outlived its task

Status: fixed.

**Found by** a model, testing the connectors. Its two-phase sink on `StoreClient` never called `prepare`, and passed a kill in the commit gap.

**Cause.** The store kept an open transaction for any later caller.

**Fix.** A commit from a later attempt finds it expired. Expiring it at the death would also have changed the trials of right sinks, which abort such transactions as they restore.

**Test.** `RecoveriesTest.aLaterAttemptCannotCommitWhatWasNeverPrepared`.
