# A formula that nothing was held to

Status: fixed in 0.7.0.

Found by a model, using the release as a team would.

A stage computed `usd`, an output said only `from: check`, and a job with every amount of the wrong sign passed. The result said that the output "has no formulas".

**Cause.** An output got its fields by default only if it came straight from a window or a model, and had no schema. Nothing asked whether a formula reached a row at all.

**Mend.** Two rules.

1. An output with no `fields` is held to its stream's, by name. Without a schema nobody knows which of them a row has. So a computed field that nothing else uses is owed, and any other is compared if it is there.
2. A walk from the outputs back to the inputs finds each field, filter and model's field on which nothing checked depends. Each keeps the run from passing.

| Rejected | Why |
|---|---|
| Refuse an output with no `fields` | A trial can decide this, and the manual's own examples leave them out |
| Require every computed field in the row | A step on the way, such as `rate` before `usd`, would fail a right job |
| Refuse an unused formula when the spec is read | The trials would not run, so a job with another bug would no longer fail |

**Wrong guesses.** The first mend compared only computed fields, and the job generator at once passed a job that changed a copied one. The mark for a field that a row may lack is part of the formula's text, and the tracing
of copied times parsed it: 3 of 45 generated jobs did not load.

**Left.** A row that has null in a field that it may lack is taken to lack it. A copied time is not compared, since its spelling is unknown. Both end once the output lists its `fields`.

**Tests.** `StageFormulasTest`.

## The same in a case

A case's `events` only describe what its seed draws. After an edit there, `replay` ran the old values in silence. They now have a checksum, and the edit is refused.
To compare them with the drawn events would cost an execution, and would refuse the documented edit of the spec. To use the edit needs recorded inputs.
An older release's case has no such checksum, and is held to the drawn events as before, but for second times and ids. The test is in `CaseFileTest`.
