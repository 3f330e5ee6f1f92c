# Wiped founders with old settings start an empty cluster

Status: mended in 0.9.0, by [a step that is taken once](../founding.md).

**Found by** a model, testing the operator's tools.

**Kind:** loss.

**Promises:** a minority of wiped disks loses nothing; one verdict for a seed. A cluster grows from two to five, with every landmark copied. The two founders' machines
are then built anew from their first images: empty disks, and the files of `cluster init`. The other three are silent for a while.

**Expected:** the founders wait, as in the control, where their files have the landmark.

**Happens:** they serve as an empty cluster, and acknowledge second verdicts for seeds that have one.

**Cause:** the landmark lives only in coordinator.yaml (LandmarkFiles), so ProbeRounds sees a whole new group.

**Why 0.8.0 left it open.** No rule of the nodes can mend it. The founders' files and disks are, byte for byte, those of their first start, and they hear from nobody else.
At the first start they must found a cluster, so they do now. Something from outside has to tell the two apart, and each way gives up something that is promised:

| Way | What it costs |
|---|---|
| An operator's step at the first start | Every documented set-up stops serving until it is added. A script that builds the machines anew would repeat it |
| Files of `cluster init` that found a cluster only for some days | Safety rests on a clock, and the bug stays for those days |
| No growth that makes the founders a minority | Two to five and three to seven are refused. One founder that lags and two that are rebuilt still do it |
| A second file beside `coordinator.yaml` | It would pass the script, which keeps that folder. A machine that is built anew loses it too |
| Workers and clients that bring the landmark | A new field in every call. Those that start from old files bring none |

A cluster that is founded with five, as the manual advises, has at most nine members, so its founders are never a minority. There it takes at least four rebuilt machines.

**Test.** `FoundingTest`, `GrowthTest.wipedFoundersWithoutLandmarksWaitThoughTheyWereOnceToldToFound` and `GateSimulationTest`.
