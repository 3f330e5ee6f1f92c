# After a full stop, all could wait for the member that was removed last

Status: mended in 0.9.0.

Found by a model, [mending its sibling](power-cut-after-add-waits-for-removed-member.md), in a test of real nodes in one process. It took three things at once: the last change of members was a removal,
all members stopped, and one that had not yet applied that removal had a newer log than any that had. Nothing was lost, and `declare-gone` ended the wait.

**Cause.** The newest log says who must answer, and nothing in it shows that the removal was committed. What the others knew counted only among equal logs, since a shorter log that omits a node may also predate its admission.

**Fix.** An answer to a probe now names the last entry of members in its log, by term and index, and says whether the node has applied it. If any node has applied the very entry that is last in the newest log, its members are the ones to wait for.
That trusts an old disk for nothing new, because an entry that was committed stays so. Storing the commit index would have cost a sync for each entry.

A member of 0.8.0 names no entry, so beside one the old rule holds. If no node at all has applied the removal, it may not be committed, and all rightly wait.

**Test.** `UnappliedRemovalTest` and `ProbeRoundsTest`. `GateSimulationTest` holds the rule to safety.
