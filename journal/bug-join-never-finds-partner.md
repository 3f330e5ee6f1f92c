# A SQL join may never find a partner

Status: open.

**Found by** a model, testing SQL scripts.

**Kind:** false pass.

**Promises:** each report says what was not checked, an unreached comparison of texts is at least listed.

**Expected:** a script that takes MAX of an order's fees, where the query has SUM, fails. At the least, the run says that the join never found a partner.

**Happens:** the join's second pair of columns has two names, `ccy = currency`. They are drawn as ccy-1... and currency-1..., so no row of any trial has a partner. The
LEFT JOIN still writes rows, with nulls, and the wrong script passes with "proved values". Nothing is listed.

**Cause:** ImpliedInput.describe names a string's values after its column, and ForeignKeys relates only a changelog's primary key of one column. sketch/Unseen.in leaves
out each EQUALS of a Join, so such a comparison is neither aimed at nor listed, and no check owes a partner.

**Control:** where both columns are called ccy, the same script fails.

**Why it is open.** No fix has been tried yet.

**Test.** `checks/open-bugs/run sql/join-never-finds-partner` shows it on the packaged product.
