# `explain` blamed `hashCode` for a wrong key

Status: fixed.

Found by a model, testing as a newcomer. A job grouped by card and shop, where the contract groups by card. It was told to mend the `hashCode` of a `String`.

**Cause.** The rule for `key-moves` asked only whether the events of the contract's key reached two subtasks.

**Fix.** It also asks that the failure go away with one subtask. A hash that differs between processes does no harm there, and a wrong key does.

**Test.** `CauseRulesTest.aKeyHasNotMovedIfOneSubtaskFailsToo`.
