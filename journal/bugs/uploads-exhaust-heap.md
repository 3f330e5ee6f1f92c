# Slow uploads ran the coordinators out of heap

Status: fixed in 0.6.0.

Found by a model, testing the core.

**How it showed.** 80 jobs uploaded 8 MB each over slow links. Two of three coordinators exited.

**Cause.** Each body got its whole array at its first byte, and nothing bounded the sum.

**Fix.** `Bodies` gives arriving bodies a sixteenth of the heap. Others go to unnamed files, and are loaded under a second budget once they are whole.
Large replies share an eighth. With no room a request gets 503 `overloaded`, and the client backs off. The body of a GET is dropped.

**Test.** `OverloadTest`, with small budgets. The find's script now accepts all the jobs.

**What lost.** Letting requests wait unread for one budget. A quick upload would then queue behind all the slow ones, for a minute by my estimate.

**Cost.** Past 64 MiB in flight, a body is written to disk once more. `overloaded` is a new code, which older clients take for `unavailable`.
