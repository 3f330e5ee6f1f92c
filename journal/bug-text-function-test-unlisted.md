# A test of a text function may never come out true

Status: open.

**Found by** a model, testing SQL scripts.

**Kind:** false pass.

**Promises:** each report says what was not checked, an unreached comparison of texts is at least listed.

**Expected:** the query withholds 30% where SUBSTRING(isin, 1, 2) = 'US'. A script with 3% fails, or the run lists that comparison as never met.

**Happens:** each isin is "isin-N", the branch is never taken, and the wrong script passes with "proved values". Nothing is listed.

**Cause:** sketch/Sketch.withPartsOf drops a test of texts that FormulaText cannot spell. Unseen.hasABoundary counts only comparisons of numbers, and ValueTests only
patterns and nulls, so nobody lists it.

**Control:** the same requirement as isin LIKE 'US%' fails the wrong script.

**Why it is open.** No fix has been tried yet.

**Test.** `checks/open-bugs/run sql/text-function-test-unlisted` shows it on the packaged product.
