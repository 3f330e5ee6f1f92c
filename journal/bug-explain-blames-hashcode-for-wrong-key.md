# `explain` blames `hashCode` for a wrong key

Status: open.

**Found by** a model, testing as a newcomer.

**Kind:** wrong answer (a cause and its cure).

**Expected:** a job that groups by card and shop, where the contract groups by card, is told that its keyBy is wrong, or gets `unknown`.

**Happens:** "

**Cause:** key-moves", with the only cure "Give the key a hashCode that depends only on its value". The key is a String, no key moves, and the same seed fails with one
subtask too.

**Cause:** CauseRules.keyMoves asks whether the events of the contract's key reached two subtasks. It asks neither whether the job's own keys for them were equal, nor
Experiments.needsSeveralSubtasks.

**Why it is open.** No fix has been tried yet.

**Test.** `checks/open-bugs/run newcomer/explain-blames-hashcode-for-wrong-key` shows it on the packaged product.
