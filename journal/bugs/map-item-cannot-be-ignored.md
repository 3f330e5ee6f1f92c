# `legs.seen: ignored` did nothing if `legs` was a map

Status: fixed in 0.6.0.

**Found by** a model, testing [the check of times in lists](microseconds-in-lists-pass.md). A job cut `seen` in each value of a map, its spec said so, and it failed.

**Cause.** A name inside a copy was matched without a list's indices, but with a map's keys, as `legs.93.seen`.

**Fix.** `FlatRow.placeOf` leaves out the keys too, in the comparison of contents and in the check of times. It knows a key by its spelling, since no sample's
key could be a field's name.

**Test.** `ItemValuesTest.aPartOfEachValueOfAMapMayBeIgnored`.

**Limits.** A key that a model makes up, and that could be a field's name, must be named.
