# A table that was loaded once in `open` was called racy

Status: fixed.

Found by a model, testing right uses of static fields. A job was inconclusive if the first task to open filled a static map under a lock, and all then read it with none.

**Cause.** A collection that a task had changed passed only as a cache, in which each reader fills what it lacks.

**Fix.** `LoadedTables` lets a collection pass if it stays as the first turn that used it left it, and each task was seen to come to it through a gate. `TableLoaders` finds the gates: methods that test the table or a flag under the loaders' lock, or a volatile flag that is set last.

The code alone could not decide. It does not show whether a task in another file reads the table and never loads it. A gate that takes arguments and runs for each record is none, since it may store the first record. The first count of its calls forgot that `open` runs at each restart, which left two of six real trials inconclusive.

**Cost.** Reads of static flags are announced too, and a read of a static collection takes three more look-ups. [Some other ways to load](table-that-each-task-loads-is-called-racy.md) are still named.

**Test.** `StaticIdiomsTest`: `RightLoadedIfEmpty` and the ten idioms after it.
