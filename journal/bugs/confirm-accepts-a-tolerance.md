# `confirm` accepted a drafted tolerance with all the other lines

Status: fixed.

Found by a model, reviewing the code. `tolerance`, `lineage: values-only` and `drop-updates` each check less, but had the ordinary mark or none.

**Fix.** They are drafted with `CONFIRM BY HAND`, as [assumptions are](draft-copies-mistakes.md).

**Cost.** A job with a floating-point output needs one more edit before its first pass under `compare`.

**Test.** `DraftedLinesTest`.
