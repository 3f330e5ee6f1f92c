# `restore` refused a data folder with a new volume for its log

Status: fixed in 0.6.0.

Found by a model, testing [the fix for a lost log](lone-node-starts-on-blank-log-volume.md).

**Cause.** Any `log` counted as data, and a restore began by deleting it.

**Fix.** A `log` with nothing but `lost+found` counts as unused. A restore empties it and leaves it in place, be it a mount or a link.

**Test.** `RestoreTest.aFreshVolumeForTheLogIsFilledWhereItIs`, with a folder and a link. No mount was tried, and one [later failed](log-on-bind-mount.md).
