# A second `cluster init` replaced live credentials

Status: fixed in 0.6.0.

Found by a model, testing the operator's tools.

**Cause.** It looked only for `authority.yaml`, which the manual says to move away.

**Fix.** It refuses if any file that it would write exists, unless its own marker shows that the last call was cut short. Each file's name is now synced too.

**Test.** `RepeatedInitTest`, and the find's script.

**Cost.** None.
