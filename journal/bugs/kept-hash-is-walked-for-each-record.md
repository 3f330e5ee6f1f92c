# A kept hash was worked out again for each record

Status: fixed.

Found by a model, testing [the fix for large collections](large-collections-hash-apart.md). A right job nearly hung if it hashed an `ImmutableSet` of 300,000 longs for each event.

**Cause.** Guava keeps that hash, but `CollectionHashes` walked the set up to twice at every call.

**Fix.** A trial remembers what it found in each collection of over 500 elements, until that collection's own hash changes or the job restarts.

**Cost.** A small entry for each such collection, until the trial ends.

**Test.** `EqualHashLeaks` counts the walks, and changes a large list between two hashes.
