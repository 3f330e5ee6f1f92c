# After a full stop, all can wait for the member that was removed last

Status: open.

Found by a model, [mending its sibling](power-cut-after-add-waits-for-removed-member.md), in a test of real nodes in one process. It takes three things at once: the last change of members was a removal,
all members stop, and one that has not yet applied that removal has a newer log than any that has. That one may be refilling or lagging. Nothing is lost.

**Cause.** The newest log says who must answer, and nothing in it shows that the removal was committed. What the others know counts only among equal logs.

**The way out.** `cluster status` names the removed node. Run `cluster declare-gone` for it. That gives up nothing, since its removal was committed, and no `replace` need follow.

**Why it is open.** A probe's answer does not say which membership it knows to be committed, so a shorter log that omits a node may also predate its admission.
A cure has a node take another's word for a commit, or store its commit index. Either changes what the rejoin gate trusts, and has not been tried.

**Test.** `UnappliedRemovalTest`, expected to fail. It also takes the way out.
