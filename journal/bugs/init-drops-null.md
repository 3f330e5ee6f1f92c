# `init`'s draft sent no null

Status: fixed.

**Found by** a model, testing SQL scripts as a team would.

**How it showed.** A script kept `status IS NULL OR status <> 'CANCELLED'`. Under the draft, a commit that lost the first test passed.

**Cause.** `init` wrote out the field's texts without its `or null`, and a field that the spec describes gets nothing added.

**Fix.** The draft has `or null`. Leaving the field out would do too, but then its values would follow each later commit.

**Cost.** A spec that 0.7.0 drafted needs `or null` added by hand.

**Test.** `SqlScriptIT.initKeepsWhatALaterCommitCouldChange`.
