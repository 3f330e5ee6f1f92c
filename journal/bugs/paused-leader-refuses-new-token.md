# A leader that was paused refuses a new token

Status: fixed.

**Found by** a model, testing the operator's tools. For a moment after waking it answered 401 to a token that its successor had made.

**Cause.** It knew a leader, itself, and so took itself for current.

**Fix.** The barrier of [the lagging follower's fix](new-token-refused-by-lagging-node.md), which a deposed leader cannot pass.

**Cost.** The same.

**Test.** The same.
