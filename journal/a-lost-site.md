# Restarting in a bare majority

**Problem.** With two of five coordinators lost, the restart of a third stopped the cluster until a person ran `declare-gone` twice. The next restart of the three forgot that, and stopped it again. Both follow from [the rejoin gate](rejoin-gate.md): a disk may be old, and only a leader or all the others can say so.

## A seal

A node that stops cleanly knows what it has promised. The danger is a copy of its disk, put back after it has run again. So its next start must prove that no start in between took part. There are three ways to take part, and the rest of the bare majority, the *keepers*, can see each:

| A start found its floor from | A keeper sees |
|---|---|
| All the others | Its probe |
| The seal | Its probe |
| A leader's no-op, committed without it | Some keeper's log grows, since the others are no majority without one |

So the seal is only the keepers' last answers: their boot ids, the ends of their logs, and how many starts of this node each had heard. No new call is needed, and the keepers store nothing.

| What lost | Why |
|---|---|
| A random seal that any majority accepts once | Two majorities of five share only the node itself, so each accepts it once |
| One keeper that accepts it once | A start can rejoin on a leader's word, and never reach that keeper |
| Keepers that store the seal | Their own old disks bring a used one back |
| A leader's word counts only if a majority has answered the probes | It slows every rejoin, and fails across changes of members |

The price is that the stopping node waits for the leader to step down, up to 3.2 s, since a leader appends while it waits for a majority. A crash, or two restarts at once, still need the absent members or a declaration.

## A declaration that lasts

Storing it is a trap: the name comes back into use, an old disk brings the declaration back, and a rejoin ignores the one node that holds an entry. So a name goes through three numbered stages, gone, returning and back, and probes spread the highest. A returning node may not rejoin on a leader's word. It needs two steady rounds in which no other member holds it gone.

I also weighed having the first leader remove the member. That is safe by rules that exist already, but `replace` and a StatefulSet's new pod would then find no member of that name.

## The seeded model

My first faults were random: lost sites, clean stops, declarations and the worst old disks. The real rules held, but so did two of four weakened ones, so that showed little. `ModelOutages` now plays the two stories that hurt, with drawn parts and times.

| Rules | Histories broken of 2,000, 3 nodes | 5 nodes |
|---|---|---|
| A seal that does not count starts | 785 | 158 |
| A seal that does not compare logs | 111 | 47 |
| A declaration that never ends | 696 | 292 |
| A returning node may take a leader's word | 166 | 70 |
| **The real ones** | **0 of 40,000** | **0 of 40,000** |

The first long sweep broke one history, seed 38160 on three nodes, with two leaders in a term. A node had heard of term 17 in its floor, and then answered a probe with term 1. A real node syncs its floor's term before it goes on, and the model had never done that. So the model was wrong, and it now does as `Rejoiner` does. The table is from after that.

Seals also held in 5,000 histories each of four members, and of groups that grow and shrink between 2 and 5, 3 and 5, and 5 and 7.

A model that read the code then found two holes that the seeded model could not, since that declares one name and knows one release:

- With a *majority* declared gone, one old disk waited for nobody, and took its own log for a floor. A round must now hear at least half of the members, so that one of them is no old disk.
- A member of 0.8.0 stores no return, and so contradicted no stale declaration. Beside such a member only the declarations of this start count, as before.

`DeparturesTest` has both. The model later gained a third story for the first of them: a node comes back on a disk that holds all the others gone, and meets the laggards first. Without the rule, that breaks 1,000 of 1,000 histories on three nodes, and 839 on five.

With both rules, and with [the one for a last removal](bugs/unapplied-last-removal-is-waited-for.md), none of 135,000 histories broke. They were 40,000 with the first two stories and 10,000 with the third, on three nodes and again on five, and 5,000 each of seven groups that have four members or change their size.

The model brings a name back only once all the others have heard that it is gone. A machine that returns sooner was declared gone wrongly, and the operator has given up what only it holds. The model declares nobody while members change; `LostSiteTest` does that with real nodes.
