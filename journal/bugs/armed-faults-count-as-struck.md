# Faults counted as struck as soon as they were armed

Status: fixed in 0.6.0.

**Found.** By a model, while it mended [the same mistake in `transaction-expires`](fault-counted-that-did-nothing.md). `notice-lost`, `call-refused` and
`reply-lost` counted even on a task that then got no notice or made no call. Coverage said too much, and a run passed although such a pinned fault did nothing.

**Cause.** `FaultEffects` recorded the hit when it laid the trouble in wait.

**Fix.** Such trouble is now `Armed`, and counts when a notice, an upload, a call or a lookup meets it. An outage of an outside system counts at the first call
to it. The same mistake was in `notice-late` and `slow-upload`, in `backpressure` on a task with no channel, and in a `checkpoint-overlap` that could begin none.

**Test.** The four tests of `PinnedFaultsTest` that say when a fault strikes. That a lookup counts its trouble has no test of its own.

**Cost.** No trace changes. The timeline still shows a fault where it was armed, even if nothing met it. A spec that pins such a fault where it does nothing no longer passes.
