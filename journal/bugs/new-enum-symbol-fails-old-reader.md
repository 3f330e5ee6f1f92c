# No contract could say that only some records are unreadable

Status: fixed in 0.6.0.

**Found by** a model, testing the schemas. Once a version added a symbol, a job on real Avro with an older consumer failed with and
without `unreadable-by`.

**Cause.** The oracle decided for a whole version. Avro fails on just the records with the unknown symbol.

**Fix.** An entry of `unreadable-by` may be `old if kind == 'APP'`. The oracle cannot infer it, since a consumer's schema is only one
of the job's options.

**Test.** `UnknownSymbolTest`, which fails if the oracle passes over the condition, or the spec takes any symbol.

**Cost and limits.** The condition is one symbol of one field, and entries add up. It is stored as the text that it is. Records of such
a version are not resent, as for any that some consumer cannot read.

The job that showed it was changed in two ways for the rerun. Its spec has the condition, and it no longer drops a record when the
registry cannot be reached, which trials now catch. It passes 24 of 24, and still fails 13 without the condition.
