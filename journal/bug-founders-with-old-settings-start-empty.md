# Wiped founders with old settings start an empty cluster

Status: open.

**Found by** a model, testing the operator's tools.

**Kind:** loss.

**Promises:** a minority of wiped disks loses nothing; one verdict for a seed. A cluster grows from two to five, with every landmark copied. The two founders' machines
are then built anew from their first images: empty disks, and the files of `cluster init`. The other three are silent for a while.

**Expected:** the founders wait, as in the control, where their files have the landmark.

**Happens:** they serve as an empty cluster, and acknowledge second verdicts for seeds that have one.

**Cause:** the landmark lives only in coordinator.yaml (LandmarkFiles), so ProbeRounds sees a whole new group.

**Why it is open.** No fix has been tried yet.

**Test.** `checks/open-bugs/run operator/founders-with-old-settings-start-empty` shows it on the packaged product.
