# A right `LN`, or a `POWER` of a decimal, differs in its last bit

Status: fixed in 0.9.0.

**Found by** a model, testing SQL scripts.

**How it shows.** A script that is word for word its query fails with `wrong-total`. `LN(x + 1)` gave 6.541318233271234 for 6.541318233271233. So do `SIN` of a `DECIMAL`, and `POWER(x, 0.37)`, whose constant is a decimal.
By the code, so do the other logarithms, and `COS`, `TAN` and `EXP` of a decimal.

**Cause.** For these, Flink calls its runtime, whose calls of `Math` go to `StrictMath` in a trial. A query calls `Math`, as Flink does outside a trial.
For `SIN` of a `DOUBLE`, Flink's generated code calls `Math` itself, and that call is not redirected. So such a value may also replay differently on another processor.

**What failed first.** `StrictMath` for all of a query's functions failed a right `SIN` of a `DOUBLE`. For the logarithms alone it passed the script, but failed `AgreesWithFlinkTest`, which holds a query to the bits of a plain Flink.

**Fix.** All three sides now use `StrictMath`. The loader of Flink's Janino redirects the calls of `Math` in each class that it defines, which also covers the constants that the planner folds.
The first attempt did that in the JDK's patch, and so did nothing in a JVM without the patch.
The query calls `StrictMath`. The test's JVM runs without intrinsics, where `Math` is `StrictMath`, so its Flink computes as in a trial.

**Test.** `OwnQueryIT.logarithmsAndTheirKinHaveTheSameLastBit`.
