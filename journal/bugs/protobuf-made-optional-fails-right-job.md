# A right job failed once a version made a proto3 field `optional`

Status: fixed in 0.6.0.

**Found by** a model, testing the schemas. `hasFee() ? getFee() : 25` failed against `coalesce(fee, 25)` in 6 of 6 trials.

**Cause.** The older version leaves out a zero, which gives the bytes of the newer one's null. The truth was 0 for one and null for the other.

**Fix.** The newest version that has the field decides. If it is `optional` there, a value that an older version leaves out is null in
the truth. If it is not, no older version's field is null by itself.

**Test.** `MissingValuesTest.theNewestProtobufVersionSaysWhetherAMissingFieldIsNull`, for a number, a boolean and an enum, in both directions.
It failed before the fix, and the find's script now shows it mended.

**Cost and limits.** Such specs get other events. A field that is described without `or null` keeps its zero.
