# A number in MySQL's `tinyint(1)` is read as a boolean

Status: open.

**Found by** a model, testing the fixes to the guard and the sinks.

**Kind:** false fail. New in cdbb7162: 0.7.0 passes it. The journal names it as a cost, but the manual and the finding do not. A right job writes 0 or 1 with setInt to a
tinyint(1), and its contract has a number.

**Happens:** wrong-total in every trial, "n=0" against "n=false".

**Cause:** Definition.column makes the column a boolean, whatever the contract expects.

**Control:** tinyint.

**Why it is open.** No fix has been tried yet.

**Test.** `checks/open-bugs/run guard-fixes/mysql-tinyint1-number-fails-right-job` shows it on the packaged product.
