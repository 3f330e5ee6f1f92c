# A node distrusts its disk after every start

**Problem.** Raft assumes that a disk never forgets. Ours may be wiped or rolled back, and an old disk
looks valid. With the gate forced open, `OldDiskTest` elects a leader without an acknowledged command,
for a wiped disk and for an old one.

**Options.** I ran each in a seeded model of Raft that calls the real `RejoinGate` and `ProbeRounds`.
A history has 1,500 events. Nodes restart right after they promise something, and each link has its own
speed for each kind of message. The weaker variants misuse the real code, which has no switch for them.

| A floor without a leader comes from | Histories broken, 3 nodes | 5 nodes |
|---|---|---|
| nothing (no gate) | 19,263 of 20,000 | 15,919 of 20,000 |
| a majority of the others, two rounds | 0 of 20,000 (that is all others) | 7 of 20,000 |
| all others, one round | 0 of 20,000 | 3 of 20,000 |
| **all others, two rounds** | 0 of 300,000 | 0 of 300,000 |

At the one-round rate, 300,000 histories would show about 45 failures. A bug that needs a model and
thousands of histories will not show among real servers, which manage one fault a second or so. The
model has fixed members, and leaves out snapshots; those rest on reasoning and on tests with real nodes.

**Decisions on top.**

- A floor's term can be the only memory of that term. A node that merely refused an older leader could
  wait for ever, so it answers "not leader, term T" and forces an election.
- The newest log says who must answer, and includes members whose removal it does not know to be committed.
- A group of one cannot grow. Its founder, wiped, would have no one to ask and would found the group again.
- I first specified that "gone for good" is kept across restarts. That is a trap: when the name comes
  back into use, the stale declaration quietly weakens every later rejoin. It then lasted for one start, until
  [a way was found to end it safely](a-lost-site.md).
- A member that is wrongly declared gone may return with commands that the group has replaced. Replay skips
  by index, so it would diverge in silence. It stops when asked to truncate an entry that it has applied.

The cost is in `docs/consensus.md`: after a full stop, everyone must return.
