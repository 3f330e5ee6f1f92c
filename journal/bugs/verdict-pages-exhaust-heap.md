# Pages of large verdicts ran the coordinators out of heap

Status: fixed in 0.6.0.

Found by a model, testing the cluster.

**How it showed.** Eight readers listed 200 failures of 450 kB each. Two of three coordinators exited.

**Cause.** A page ended by count, so one was 90 MB.

**Fix.** It also ends at 1 MiB of stored verdicts and reruns. Replies that wait for their readers are [bounded together](uploads-exhaust-heap.md).

**Test.** `SmallRepliesTest.aPageOfLargeVerdictsEndsEarly`.

**Cost.** More pages for such a run.
