# Submitting a much-failed commit again stopped all saving

Status: fixed in 0.6.0.

Found by a model, following up a suspect.

**How it showed.** With 400,000 failed verdicts, nothing was saved for 16 s.

**Cause.** One command parsed every reused verdict, and the scheduler then parsed them again on the same thread.

**Fix.** A run counts 4 MiB of them in its submit, and the rest in `count-1` commands, between which others go. It leases nothing meanwhile, and leaves
a verdict that is saved ahead of its place to a later slice. The scheduler parses only rows that may need a recheck.

**Test.** `RepeatedSubmitTest.reusedVerdictsAreCountedInSlices...`, and the find's script.

**Left.** A new leader still reads, though it no longer parses, every saved row of each unfinished run.

**Cost.** The first replies for such a run show only part of its counts.
