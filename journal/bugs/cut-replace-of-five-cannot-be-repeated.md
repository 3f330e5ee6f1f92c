# With two of five dead, a `replace` that was cut short cannot be repeated

Status: fixed.

Found by a model, testing the fixes to the cluster. The newcomer restarted, and `replace` failed. The repeat was refused over landmarks, which left four members with one dead.

**Cause.** [A dead member goes first.](replace-stalls-when-newcomer-restarts.md) Only that call knew that the addition was no growth. Its repeat saw a group of four that asked for a fifth.

**Fix.** The state notes the last removal: the cluster, the member, and the rest. A `replace` of that member, while the members are that rest, needs no landmarks. It makes the same steps as one that is not cut short.

**Options that lost.** Believing any `replace` of a name that is gone would let a group grow without landmarks. The leader's memory does not outlast an election, nor the removal's permit eleven minutes.

**Cost.** The note is written only once the cluster is at version 0.8.

**Test.** `ReplacementTest.withTwoOfFiveDeadOneThatWasCutShortCanBeRepeated`.
