# A saved case replays the old script after it is mended

Status: open.

**Found by** a model, testing the clients and connectors.

**Kind:** false fail.

**Promise:** a case exits with 1 "until the bug is fixed". A SQL script has a bug, and shrink saves a case. The script is mended in place, and `run` passes.

**Expected:** `replay CASE`, the command that shrink prints, passes, as it does once a jar is rebuilt.

**Happens:** it fails for ever.

**Cause:** the script's text is in the case's spec (pipeline.files), and CaseFile.load looks up only the jars anew.

**Why it is open.** No fix has been tried yet.

**Test.** `checks/open-bugs/run sinks/case-keeps-the-old-script` shows it on the packaged product.
