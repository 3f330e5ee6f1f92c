# The default `"null"` of a string was taken for null

Status: fixed in 0.6.0.

**Found by** a model, trying the suspects of earlier rounds. A right job failed when a newer Avro schema had that default.

**Cause.** Defaults are stored as text, and that word stood for both.

**Fix.** `Defaults` stores the string in a form of its own. A quoted `'null'` under `defaults` is the string too, for a string
field.

**Test.** `RowValuesTest.theTextNullIsADefaultLikeAnyOther`.

**What lost.** An optional value in place of the text would have changed the stored form of every spec.

**Cost.** None. A stored spec keeps its meaning, since the bare word is still null.
