# A length of time in a formula, or behind a subquery's name, was no target

Status: fixed.

Found by a model, reading the code. A stage took its latest partner only if `time - partner.time <= 6 * 3600000`. Over a span of two hours, a job with four hours writes the same rows.
So does one under a query that names a difference of times in a subquery, and compares it outside.

**Cause.** `Stated` read only windows and bounds, and `SpelledLengths` only a comparison's own text.

**Fix.** `FormulaLengths` reads a partner's age from the formulas of an `as-of` or `latest` join, and the run owes partners that far apart. A query's names are followed to what they stand for.

**Left.** A formula in a later stage, or on a time that a stage has renamed. A length in a model's library has only the one seed in seven that guesses a long span, as `DurationsIT` shows for one that no code spells.

**Cost.** Such specs get longer spans.

**Test.** `DurationsIT.aPartnersAgeInAFormula`, and two cases of `IntervalsTest`.
