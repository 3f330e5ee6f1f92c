# The guard restores no watermark in any deployment if a decoder holds a `SimpleDateFormat`

Status: open.

Found by a model, testing the fixes to the guard.

**Cause.** [The digest of decoders](bug-guard-misses-shift-outside-the-assigner.md) caused it. `Stamps` digests its serialized bytes, which hold the time at which it was made.

**Why it is open.** No fix has been finished yet.

**Test.** `checks/open-bugs/run guard/same-jar-reopens-windows-with-date-format`, whose header has the details.
