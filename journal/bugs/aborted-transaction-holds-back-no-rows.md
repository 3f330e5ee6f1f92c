# In a chain, a transaction that later aborted held back no rows

Status: fixed.

Found by a model, reading the code. Kafka gives a `read_committed` consumer nothing that lies behind an open transaction. A chain's reader got such rows when they were committed, and so never met that wait.

**Cause.** Aborted rows had no time.

**Fix.** The store notes when it aborts them, and later rows of their partition wait until then.

**Cost.** Such a chain's seeds have other traces. A wait ends with the topic's last commit, and a transaction that nobody aborts is not in the topic at all.

**Test.** `LinkTest.rowsWaitBehindATransactionUntilItIsAborted`.
