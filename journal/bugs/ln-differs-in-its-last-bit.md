# A right `LN`, or a `POWER` of a decimal, differs in its last bit

Status: open.

**Found by** a model, testing SQL scripts.

**How it shows.** A script that is word for word its query fails with `wrong-total`. `LN(x + 1)` gave 6.541318233271234 for 6.541318233271233. So do `SIN` of a `DECIMAL`, and `POWER(x, 0.37)`, whose constant is a decimal.
By the code, so do the other logarithms, and `COS`, `TAN` and `EXP` of a decimal.

**Cause.** For these, Flink calls its runtime, whose calls of `Math` go to `StrictMath` in a trial. A query calls `Math`, as Flink does outside a trial.
For `SIN` of a `DOUBLE`, Flink's generated code calls `Math` itself, and that call is not redirected. So such a value may also replay differently on another processor.

**Why it is open.** `StrictMath` for all of a query's functions failed a right `SIN` of a `DOUBLE`. For the logarithms alone it passed the script, but failed `AgreesWithFlinkTest`, which holds a query to the bits of a plain Flink. Both were undone.
Generated code must be redirected too, and that test must run Flink as a trial does.

**Until then,** set `tolerance: 1e-9` on the output.

**Test.** `MathsTest`.
