# A column that was always null passed, if an older version lacked it

Status: fixed.

**Found by** a model, trying right jobs and their twins.

**Cause.** [A relay may write null](relay-of-older-version-fails.md) for a field that a record lacks. That was allowed in every row, as a stream's record does not know its version.

**Fix.** A null now stands only for a value that is some version's default.

**Cost.** A newer record that happens to have that value may be nulled unseen. Its neighbours may not.

**Test.** `StageFormulasTest.aCopyMayBeAsAnOlderVersionWroteIt`.
