# A lagging founder and two blank disks rolled a cluster of five back

Status: fixed in 0.6.0.

**Found by** a model, testing durability. Three grew to five while c was down. With a and b wiped, a, b and c served the state
from before the growth.

**Cause.** The newest log among those who answer names the voters. That of c named a, b and c, and all three answered. The rejoin
model had fixed members, so it could not show this.

**Fix.** The same [landmarks](wiped-founders-start-empty-cluster.md): a and b name an entry that c lacks, so all three wait.
An addition while one member is down is still allowed, which `cluster replace` needs.

**Test.** `GrowthTest.aFounderThatMissedTwoAdditionsAndTwoBlankDisksWait`. Without landmarks the model breaks in about one history
of 25 that grows from three to five.

**What failed.** The model first missed this story. Its newcomers were counted before they had a floor, so with one member away no
addition ever committed; a real leader catches them up first. Its first two alarms against the real rules were its own fault too:
a leader that had removed itself counted a late vote and won its term again.

**Cost.** That of the landmarks.
