# A top-N's limit may never be reached

Status: open.

**Found by** a model, testing SQL scripts.

**Kind:** false pass.

**Promises:** events hit each threshold, a threshold that no trial met bars a pass.

**Expected:** the query keeps the top 100 accounts. A script with `place <= 1000` fails, or the run says that no trial had a row of rank 101.

**Happens:** init drafts 100 keys, so the limit never cuts a row, and the wrong script passes with "proved values". Nothing is listed.

**Cause:** sketch/Sketch.filtered marks each condition on a rank as drawn ("whose few values need no aiming"), so it is neither aimed at, owed nor listed.

**Control:** with 200 keys the same script fails.

**Why it is open.** No fix has been tried yet.

**Test.** `checks/open-bugs/run sql/top-n-limit-never-reached` shows it on the packaged product.
