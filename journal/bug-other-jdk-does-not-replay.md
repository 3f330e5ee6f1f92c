# A replay on another JDK raised an alarm, and did not say why

Status: fixed.

Found by a model, testing the workers. A worker on JDK 25 saved a seed whose rows hold a localized time. Its replay on JDK 17 differed, with no word of the JDK.

**Cause.** The two ship different locale data, and nothing recorded which had run.

**Fix.** A commit's notes name the JDK of the first worker to load it, and a replay that differs on another names both.

I kept the JDK out of the verdict, whose bytes are the same on every JDK for nearly all jobs. So in a fleet of mixed JDKs, the note may not be that seed's. Such a job still needs one JDK, as [the manual says](../docs/determinism.md#libraries).

**Test.** `JdkNoteTest`.
