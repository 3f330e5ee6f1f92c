# A wrong age of a partner passed if a field gave it a name

Status: fixed.

**Found by** a model, testing the core. A join's stage had `age: ts - partner.ts`, and took its partner if `age <= 21600000`. A job that drops the partner after four hours passed 8 trials with values proved.

**Cause.** [`FormulaLengths`](length-in-a-formula-passes.md) read each formula alone, so no span was stretched to six hours. Nor did it see an age that was divided into seconds.

**Fix.** It follows a name to the field above, looks through roundings, and keeps each term's divisor.
A second model found that the first fix missed `coalesce`, `greatest` and a limit of `6 * hour`, which it now reads too.

**Cost.** Such specs get longer spans.

**Test.** `FormulaLengthsTest`.
