# A job with `>=` for `>` passes where no input is aimed at the threshold

Status: open.

**Found by** a model, while it built [the aiming](aiming-at-values.md).

**How it shows.** A contract says `max(quantity) > 50000`, and gives `quantity` no range. Its values are then drawn from a default range that ends far below. The aiming takes that range for the user's word that the
threshold is out of reach, so the run only lists the comparison as not checked, and passes.

Two others of the kind:

| The threshold is | The pass |
|---|---|
| In a query, behind a `UNION` or in a subquery | Lists it as not checked |
| In a model's Java | Says nothing |

**Way around.** State a narrow range around the threshold.

**A way to mend it.** Let a range that nobody stated grow to hold the literals that the field is compared with. For a query, follow the remaining operators. For a model, read the constants in its class files.

**Test.** `BoundaryValuesTest.butAThresholdBeyondARangeThatNobodyStatedIsNeitherMetNorOwed`, marked as expected to fail.
