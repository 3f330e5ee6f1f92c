# No string could tell one charset from another

Status: fixed in 0.6.0.

**Found by** a model, testing the suspected holes. A sink that called `getBytes()` passed 100 of 100 trials, 43 of them with ASCII as
the default.

**Cause.** Every generated string was ASCII, and none needed an escape.

**Fix.** Where the spec gives no pattern, a quarter of the strings end in `ë東`. Outside the key, an eighth end in a quote and a
backslash. Fields that share a pattern share their strings, so the plainest of them decides.

**Test.** `SchemaValuesTest.stringsWithNoPatternLeaveAsciiAndNeedEscapes`.

**Cost and limits.** Keys get no quotes, since they are mostly identifiers, and nothing gets a line break, which a codec of lines could
not write. A spec whose strings all have ASCII patterns still cannot meet the hazard, and no line says so. `string card-#` gives the
old values. The stored spec has a new optional key, `alphabet`.
