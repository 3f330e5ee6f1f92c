# `restore` refused a new volume

Status: fixed in 0.6.0.

Found by a model, testing the operator's tools. A data folder that is a volume of its own has `lost+found`, and so counted as used. That name is now passed over.

**Test.** `RestoreTest.aFreshVolumeCountsAsEmpty`.
