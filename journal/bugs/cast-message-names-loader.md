# A failed cast's message told what the runner had done before

Status: fixed in 0.6.0.

Found by a model, testing the workers. A job that writes the message out did not replay.

**Cause.** The JVM names a loader by its real identity hash, which counts all hashes so far. A module's text did too.

**Fix.** The patch gives both a constant.

**Test.** `HistoryLeaks.messageOfAFailedCast`, in `LeaksTest`. The finder's script passes.
