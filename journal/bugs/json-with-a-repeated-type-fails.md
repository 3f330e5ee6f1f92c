# JSON that named its type twice was malformed

Status: fixed.

**Found by** a model, trying right jobs. Jackson writes a field twice if `@JsonTypeInfo` has its name. 0.7.0 passed it.

**Cause.** Readers disagree about a member with two values, so we had refused every repeated name.

**Fix.** A member may be repeated with the same value. Under formulas that holds for a field with a formula, and not for a whole nested object.

**Test.** `OutputSchemasTest.jsonIsWholeAndInUtf8_andGivesEachMemberOneValue`.
