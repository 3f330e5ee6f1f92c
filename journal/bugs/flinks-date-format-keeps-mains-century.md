# Tasks got the date parser that main made in 2003

Status: fixed.

Found by a model, testing the workers. A right job read the year "39" as 1939 with `FastDateFormat`, and failed.

**Cause.** That class caches parsers, each with the century of the clock at which it was made. `main` runs at our clock of 2003.

**A wrong guess.** I expected [resetting Flink's libraries](flinks-guava-keeps-old-enum.md) to mend it. It still showed, since the first tasks share `main`'s static fields. So a copy in the job's own jar had the bug too.

**Fix.** `Sandbox.afterMain` resets that class, whoever brings it. Resetting every library there would break jobs that keep one of Guava's singletons in a static field. Another cache of `main`'s clock would need the same.

**Test.** `HostClassesTest`.
