# An endless job with no `finish()` fails at the input's end

Status: open.

**Found by** a model, testing the core.

**Kind:** false fail

**Promise:** operators of your own run; docs/flink.md, "The end of a trial": an endless job never gets an end in production

**Job:** reads an endless topic. An operator batches records, and flushes before each checkpoint's barrier. No row waits longer than a checkpoint, and no crash loses one.
It has no finish(), which only an end of input or "stop --drain" would call.

**Expected:** PASS.

**Happens:** crash-loop, "throws on every restart: ... Received element after endOfInput", in most trials.

**Cause:** the trial ends its sources with no checkpoint after the last record. state/Expiries.lingerMillis and task/LastTimers wait only for processing-time timers. So
the flush comes at the final barrier, when the sink has ended.

**Control:** with a finish() that flushes, it passes.

**Why it is open.** No fix has been tried yet.

**Test.** `checks/open-bugs/run core/end-of-input-fails-endless-job` shows it on the packaged product.
