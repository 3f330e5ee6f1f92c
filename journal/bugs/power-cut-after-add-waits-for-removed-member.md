# After a power cut during an add, all waited for a member that was removed long before

Status: fixed.

Found by a model, checking a record of clients' requests under faults. A member had been replaced and was off. Later a newcomer got its vote, and all lost power.
The newcomer had synced one entry more than the others. All four came back, and waited for ever to hear from the removed node. Nothing was lost.

**Cause.** The newest log says who must answer: its members, and those of the last membership that its node has *applied*. A newcomer holds the whole log before it has applied it,
so that membership was ancient.

**Fix.** A leader begins a change only once the one before is committed. So the last joint membership in a node's log proves every earlier removal, and whoever it does not name is no longer waited for.
The node then reports no less than it would have after applying that far. The model of the gate has the same rule.

**Left over.** [A removal that is the last change](unapplied-last-removal-is-waited-for.md) has no such proof, and was mended later.

**Cost.** Two more of Ratis's fields are read by reflection. No format or protocol changes.

**Test.** `UnappliedRemovalTest`, and `GateSimulationTest` for safety.
