# Edits to a list that was read from state were kept under RocksDB

Status: fixed in 0.6.0.

Found by a model, using the product. "Remove the oldest through the iterator, then add" passed with RocksDB named, and is wrong there. A job that walks a list which it read before an `add` failed, and is right there.

**Cause.** Lineage follows records by identity, so the copying backend lent a function the real objects for one call, and swapped in a copy afterwards. Each exception to that, such as a second read or an append during the loan, was a rule of its own, and for lists they were wrong.

**Fix.** There are no loans now. A cell holds an object that no function has, each read and each write makes a copy, and the tracer is told which record a copy stands for (`Originals`). The class is shorter than it was.
A map's entry keeps the copy that it has made, as RocksDB's does; before, `entry.setValue(entry.getValue())` lost an edit.

**Test.** `MachineHazardsIT.stateThatIsEditedBehavesAsOnRealRocksDb` runs 1,200 seeded operations on all five kinds of state, with edits to what was read and written, on a MiniCluster with RocksDB and in trials. The digests of what the function saw must agree, and must differ from the heap's.

That test called few of a map's methods, and no state had a time to live. It now has all of those too, and [found another difference](map-walk-sees-changes.md).

**Cost.** In a seed that copies, a process function's copies are each put in a hash map until its call ends.

The find's script shows the bug on 0.5.0, and not after the fix. The test's job fails on 0.5.0 in 8 of 8 trials.
