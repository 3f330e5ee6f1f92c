# With two of five dead, a `replace` that was cut short cannot be repeated

Status: open.

Found by a model, testing the fixes to the cluster. The newcomer restarts, and `replace` fails. The repeat is refused over landmarks, which leaves four members with one dead.

**Why it is open.** No fix has been tried yet. The script's header has the cause.

**Test.** `checks/open-bugs/run operator/cut-replace-of-five-cannot-be-repeated` shows it on the packaged product.
