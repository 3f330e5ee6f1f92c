# A small worker closed inquests that it could not run

Status: fixed in 0.6.0.

Found by a model, testing this release's workers. The failures got no cause, and an inconclusive rerun was kept beside each.

**Cause.** A lack of heap was taken for a seed that has no account.

**Fix.** A rerun that ends where its machine does is the machine's failure: it is not reported, and the inquest is left to others. A worker that is set aside is dealt none.

**Test.** `InquestLabTest`. The finder's script passes. The rule for a worker that is set aside has no test. `InquestLabTest` was later seen to fail with the fix taken out.
