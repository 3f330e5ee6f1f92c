# Under a model, an older total that was written last passed

Status: fixed in 0.6.0.

**Found by** a model, holding the contracts to one another with doctored outputs. An exactly-once output whose update came before the row that it replaces failed under `window` and `stages`, and passed under `model`.

**Cause.** A model's rows were compared as a bag. Nothing said which replaces which.

**Fix.** `LateUpdates` asks the model. If the job wrote a late event's row before an earlier row of its key, that key is played again with the event moved to just before the call that gave the earlier
row. If that call then gives something else, and the later row still comes, the one replaces the other.

**What lost.** Holding all of a key's rows to the model's order: it fails alerts that are spread over a sink's subtasks, and sliding windows that are keyed anew by window. A `key` on exactly-once outputs: a
wrong job would pass until its owner thought of it. One event updates several sliding windows, which the replay alone cannot tell apart, so a row is taken only for the successor of one that it is more like than its siblings are.

**Test.** `ContractsAgreeTest` with `REORDER`. `UpdatesAndZombiesIT` has the Flink job that spreads its totals, and the right one with sliding windows. The first test fails with the check taken out, and the second if any overtaken row counts as replaced.

**Limits.** Under `compare` nothing is late, so there is no such update. The order of running totals is checked by no contract but an `upsert`, and verdicts under `model` and `compare` list that.

**Cost.** One more run of the model in a trial that had a late event, and 8 bytes for each row.
