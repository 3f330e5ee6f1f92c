# `--set` could not reach a consumer's option

Status: fixed in 0.6.0.

Found by a model, testing the clients. `pipeline.consumers.new.reader=v3` was refused.

**Cause.** Below a map of maps, all the rest of the path was taken for a name.

**Fix.** The longest known name is taken, as for sections. An unknown consumer is refused.

**Test.** `PlainMeaningTest`.

**Cost and limits.** None.
