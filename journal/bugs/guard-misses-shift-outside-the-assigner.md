# The guard dropped a few events if a new decoder moved their times back

Status: fixed.

**Found** while [mending a shift in the assigner](guard-misses-small-shift-of-time.md). A release changed how it decodes or maps a time, and kept its assigner. If a record was still ahead of the watermark before 33 were too late,
the guard kept its watermark and dropped them. It did not see an assigner that was set on a `FlinkKafkaConsumer` either.

**Cause.** The digest covered only the assigner.

**Fix.** It also covers the decoders and functions before the assigner, but for the code that cannot bear on a time. `Slice` keeps what they return, what they have a library do, and each write to a field that such code reads,
with setters, initializers and annotations. So a new field, a changed fee or a log line is no change.

| Option | Why not |
|---|---|
| Judge by the records, or the sources' positions | A record that was moved back looks like a too-late one, and comes from the same offset |
| Run the new decoder on saved bytes | The guard lies behind a shuffle, and never sees bytes |
| A digest of all code above the guard | Each new field would reopen windows |

**A wrong guess.** At first the name of a reader's Avro schema counted like any value. The right `flink-risk` then reopened windows in 4 of 16 trials with 25% of events too late.
Schemas are left out, and [that is a gap](guard-misses-shift-outside-the-code.md).

**Cost.** A release that rewrites this code to the same effect can reopen windows once, and a trial of that upgrade fails so. The guard logs the new digest, and `tidemark.guard.unchanged-times` vouches for that one alone.

**Test.** `DecodersTest` compiles 12 releases that may move times, all of which were trusted before, and six that do not.
