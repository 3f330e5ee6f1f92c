# Some racy static fields were taken for safe

Status: fixed.

Found by a model, testing the core. Four wrong jobs passed: a static `SimpleDateFormat` under `synchronized (this)`, one from a synchronized `getInstance()`,
a static cache of one entry with no lock, and a static table that only subtask 0 loads.

**Cause.** `FieldUses` took any lock in a method for a lock on the field, and any branch between a read and a write for lazy initialisation.

**Fix.**

- `FieldLocks` follows the object through locals and getters. One lock must be held at every use, and it may not be the function's own: `this`, a field that it makes, or its argument.
- `LazyStatics` watches what tasks do. A field is not lazy if they assign it again and again from their arguments and read it back, or if a task reads it that would never set it.
- A write that depends on the subtask's index is not lazy either.
- Writes to arrays are announced like those to fields, so a scratch array that is wiped after use shows.

Nine predicted siblings passed too. I dropped the simpler rule that a lazy field is assigned once: a table that is refreshed, and a cache of one immutable entry that is read once, are right.
I also expected the watching to catch subtask 0. It did not, since every subtask runs the same `open`.

**Cost.** A hook at the job's own array writes and reads of static objects. A getter that hands the object to another source file is reported, even if that file locks it.
A lock that a call returns is trusted. [Other races stay unseen](races-beyond-the-sample.md).

**Test.** `StaticIdiomsTest`, with 13 racy idioms and 13 right ones.
