# A lookup may never find a row

Status: open.

**Found by** a model, testing SQL scripts.

**Kind:** false pass.

**Promises:** docs/flink-sql.md ("Payments then name shops 1, 2 and one that is missing").

**Expected:** payments name the shops of shops.csv, so a script that adds the looked-up fee, where it should multiply, fails.

**Happens:** with the ids 1001, 1002 and 2040, init makes `shop` the input's key, with values from 0 to 1,000. No lookup finds a row, each looked-up column is null, and
the wrong script passes with "proved values". Nothing says that no lookup hit.

**Cause:** ImpliedLookups.test turns the ids into `shop IN (...)`, but Constants.codes gives a range only if the numbers lie less than 20 apart (WIDEST_CODES), so
Keys.mayBeKey takes the column for the key, which is never aimed. Sketch.lookedUp marks the join's condition as drawn, so it is not listed either, and no check owes a
lookup that finds a row.

**Control:** with the ids 1001, 1002 and 1003 the same script fails.

**Why it is open.** No fix has been tried yet.

**Test.** `checks/open-bugs/run sql/lookup-ids-never-asked-for` shows it on the packaged product.
