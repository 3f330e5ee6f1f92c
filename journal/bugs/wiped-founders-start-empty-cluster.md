# Wiped founders founded a grown cluster anew

Status: fixed in 0.6.0.

**Found by** a model, testing the operator's tools. Two founders of five started on empty disks, cut off from the rest. They
elected a second leader and saved second verdicts.

**Cause.** A blank founder takes its file's members for the voters, and is content once they have all answered. Old copies of the
founders' disks do the same.

**Fix.** Each member's file gets a `landmark`: a committed entry. Probes carry it, and no round gives a floor unless some log
reaches every landmark. `cluster add`, `replace` and `remove` write it. The leader refuses a fifth, seventh or ninth member until
all members but one answer with a landmark from the present membership; a node reads its file again for each probe.
`gate/Landmarks` has the argument.

**Test.** `GrowthTest`, with real nodes on blank and on old disks. `GateSimulationTest` now adds and removes members, and finds
this story when landmarks are left out.

**Options that lost.** An explicit step at the first start does not help against old disks, which are founded already. Nothing
inside a data folder can: two old founders are, byte for byte, the cluster as it was. Refusing any growth that makes an earlier
membership a minority is sound, but needs a replicated history of memberships and forbids three to seven. A file that the node
writes beside its settings fails where those are read-only, and is lost with a machine that is set up again.

**What the model found beyond the promise.** With removed nodes left running for good, 2 of 100,000 histories still broke. In both, a
node had been removed while on a blank or old disk, and formed an earlier membership with the one member that had no landmark. The manual
forbids running a removed node on such a disk, so the model now destroys those. Copying the files to every member closes both cases.

**Cost.** An operator [sets the line on each host](copied-landmark-files-undo-policy.md) before growing to five. A cluster that grew on 0.5.0 is covered only once
`cluster add` was repeated and the line set. Somebody who puts back old files along with old disks on every such member
defeats it, and no fix can see that. A cluster that never changed its members has no landmark, so if all of its disks are wiped it
starts empty, as before. A probe's reply is longer, and older releases ignore the rest.
