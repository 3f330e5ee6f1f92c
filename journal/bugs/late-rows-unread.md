# A JSON late output with no `fields` was never read

Status: fixed in 0.6.0.

**Found by** a model, testing the oracle. Late rows with the wrong account, or that were no JSON, passed, and nothing was listed.

**Cause.** The event's fields were filled in only from a schema.

**Fix.** A JSON late output with no schema gets its input's fields, spelled as the newest version spells them. One that still has
no formulas (text, a codec, or two inputs in one output) is listed as not checked, and so are the values in dead letters.

**Test.** `RowValuesTest.aLateRowHoldsItsEventsFields`.

**Cost.** A job whose late rows have another shape must now give `fields`, as the manual always said.
