# The guard gives up its watermark when an option changes that the assigner does not read

Status: open.

**Found by** a model, testing the guard on real Flink. An assigner's lambda holds all of the job's options and reads one. A deployment that changes another restores no watermark,
so a too-late event can reopen a window, as in plain Flink. The guard of 0.7.0 kept it shut. No event is lost.

**Why it is open.** `Stamps` cannot tell which keys of a map the code asks for, and a wrong guess would drop events. Give the assigner only the values that it needs.

**Test.** `StampsTest`, expected to fail.
