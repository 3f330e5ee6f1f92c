# A list showed an outcome that a later leader could read otherwise

Status: fixed in 0.10.0.

Found by a model, reading [how an outcome is stored](../an-outcome-is-stored.md).

**Cause.** A status wrote the leader's conclusion into the log before it answered, but the lists of runs and pipelines did not. It took a change of leader between two releases to matter.

**Fix.** The lists write it too. What was assumed or not checked is still worded by the leader's release, and decides nothing.

**Test.** `RunServiceTest`.
