# `strength` counted a changed uid as killed, though the gate passed it

Status: fixed.

Found by a model, working as a newcomer. The spec had no previous release.

**Cause.** That mutant was always given one, and so ran under another spec than the user's.

**Fix.** It gets one only if the spec has one. Otherwise it survives, and the report names the line that is missing.

**Cost.** A gate that uses `--upgrade-from-deployed` sees survivors that it would catch. The report says so.

**Test.** `StrengthCommandTest`.
