# An expiry with nothing to expire counted as struck

Status: fixed in 0.6.0.

Found by a model, testing the clients. A pinned `transaction-expires` passed 8 of 8 trials.

**Cause.** The hit was recorded before anyone looked for a prepared transaction.

**Fix.** It is recorded only if there is one, so that run is inconclusive.

**Test.** `PinnedFaultsTest`.

**Cost and limits.** `notice-lost`, `call-refused` and `reply-lost` still count once they are armed, even on a task that then gets no notice or makes no call. That was not mended.
