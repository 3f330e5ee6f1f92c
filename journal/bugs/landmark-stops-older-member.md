# A removal during an upgrade wrote files that 0.5.0 could not start from

Status: fixed in 0.6.0.

**Found by** a model, testing this release's [landmarks](wiped-founders-start-empty-cluster.md). No release had it. A dead member was removed
while the leader ran 0.6.0 and another member 0.5.0. That member then exited at each start with `unknown key 'landmark'`.

**Cause.** The leader gave out a landmark as soon as it knew of them itself, and the command wrote it into every member's file.

**Fix.** The leader gives none until the members' agreement on this release is saved. From then on no older release can run on their data
anyway. A command that gets none says so, and to repeat it after the upgrade; under a leader of 0.5.0 it used to claim a new landmark.

**Test.** `LandmarkStepsTest.noFileGetsALandmarkWhileAMemberMayRunAnOlderRelease`, in which the members cannot learn each other's release.

**The option that lost.** Leaving out only the files of members that answer as 0.5.0 would break one that goes back before the agreement,
which the manual allows.

**Cost.** A cluster cannot grow to five, seven or nine in the middle of an upgrade. A removal that itself ends the upgrade may return a moment
before the agreement, and then asks to be repeated.
