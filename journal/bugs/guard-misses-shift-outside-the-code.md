# The guard drops a few events if a schema or a file moves their times back

Status: fixed in 0.9.0, where [the deployer names a timeline](../guard-with-a-named-timeline.md) and the guard guesses nothing. The rest of this page describes 0.8.0.

**Found** while [mending a shift in a decoder](guard-misses-shift-outside-the-assigner.md). The guard does not see a reader's schema that points the time at another field, SQL above the assigner, a library's new release,
a class that a library finds by its name, a file or property behind [a constant in a class that only a library calls](digest-poisons-a-decoders-class.md), or a setting that a task reads from its machine. If a record is ahead of the watermark before 33 are too late, those are dropped, logged and counted.

**Why it was open.** The client cannot see what a task will read. It can see a schema's name, but distrusting that would reopen windows with each new field. Reset the guard in such a release.

**Test.** `SideBySideIT`, on real Flink.
