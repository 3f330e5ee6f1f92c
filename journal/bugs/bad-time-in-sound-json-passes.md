# No well-formed record had a bad value

Status: fixed.

Found by a model, testing jobs of common shapes. A script relied on `json.ignore-parse-errors`, and passed `unreadable: dropped`. Flink 1.20 reads a bad time as null, and then loops on that record for ever.

**Cause.** A damaged record was either cut short or null.

**Fix.** With [the edge](../rough-inputs.md) `bad-times`, half of the damaged JSON records are whole, with `"yesterday"` for their event time. That is only so where the job must read the time: the input has watermarks, and nothing else in the record holds it.

We dropped bad amounts and missing fields. A job may rightly overlook a field that it does not use, or take a missing one for null, and the contract cannot say which. A recording can mark such a record.

**Cost.** A job that reads a word as the time 0 now fails.

**Test.** `RoughInputsTest`.
