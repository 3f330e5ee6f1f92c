# The printed replay command changed a value

Status: fixed.

Found by a model, trying odd input. A `--set` of two lines came back with 14 spaces before the second, inside the quotes, and was refused.

**Cause.** A command was laid out like any other value of a report.

**Fix.** It is printed with no indent. Spelling the break as `$'\n'` was dropped, since not every `sh` reads that.

**Cost.** Such a command's later lines start at the margin.

**Test.** `TextTest`.
