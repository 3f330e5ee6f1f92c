# A thousand workers, started together

**Problem.** The design wants headroom to 1,000 workers. A thousand stub workers had reported 21,650 verdicts a second, 400 real ones had run whole commits,
and a rehearsal with 100 processes was calm. So I expected a formality.

**Method.** Fifty virtual machines of 4 cores each started 20 workers of one small runner, half a second apart. Five coordinators of 4 cores started
with empty folders at about the same time. It ran once.

| After | Seen |
|---|---|
| 5 s of serving | The leader begins to call workers silent. It did so 3,340 times in its term |
| Throughout | Every coordinator uses 2.5 to 3 of its 4 cores, the followers too, with no run submitted. `cluster status` mostly gets no answer in time |
| 90 s | The leader cannot open a file ("Too many open files"), takes that for a failed disk, and stops. Another leads 2 s later |
| 3 min | The new leader knows between 778 and 998 workers, and has called one silent 12,725 times |
| 4 min 30 s | One follower has 2,513 threads: about 1,700 relay calls, and 296 are in a TLS handshake. It holds 5,565 connections. I ended it |

No run was accepted, so nothing could be lost, and the leader's rate with 1,000 workers is still unknown.

## What I think happened

This is read from the stacks and the code, and was not tested.

1. A thousand handshakes meet a JVM that has compiled nothing, and the leader answers in more than the 1.5 s that a probe allows.
2. A worker then takes the leader for unreachable, drops its connections, and asks the followers to [relay](one-bad-machine.md).
3. A follower opens one connection to the leader for each relayed call, up to 4,096. So a slow leader gets more handshakes than before, from both sides.
4. Retries pause for at most 200 ms, and nothing limits the connections that the leader accepts. The overload feeds itself.

The relay was built for a leader that is well and cut off. It cannot tell that from one that is busy.

## To try

- Limit the connections that a coordinator accepts to well under its descriptors, and never take their lack for a disk's failure.
- Let a follower have only a few handshakes with the leader under way, and refuse further relays at once.
- Back off with jitter, to seconds, after a time-out, and keep a connection whose answer is merely late.

0.6.0 [limits connections and handshakes, and backs off](bugs/crowd-collapse.md).
