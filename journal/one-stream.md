# One stream for each worker

**Problem.** A worker had three connections to the leader and one to each follower. After an election it made two more, and asked the followers ten times a second who led.
With 400 stub workers, saving resumed after 4.1 s, and nine in ten workers were back after 7.7 s. 1,008 idle workers took 1.3 of the leader's cores. The goal is 5,000.

## The transport

| Option | Why not, or why |
|---|---|
| HTTP/2 | It gives one connection, and the API stays. But a coordinator cannot speak first, so the fleet would still have to ask who leads |
| gRPC | It brings Netty, a second server and a second copy of every message |
| A WebSocket with messages of its own | The plain calls must stay, since they are the released API and 0.6.0's workers make them during an upgrade. There would be two protocols |
| **A WebSocket that carries the API's calls** | Chosen. Jetty is at both ends, and there is one table of routes. Each frame's certificate is checked, so retiring an authority ends its streams |

None of the others was built. Bodies over 64 KiB and chunks go by plain calls, where they hold up no heartbeat. A local run has no stream.

Workers neither probe nor retry during an election. They wait, and the winner tells them. If the leader is silent to a worker, a follower relays, as before. But it now uses one stream for all workers,
so [the collapse in which relays made handshakes](a-thousand-workers.md) cannot recur. A worker that has reached any coordinator is served, and dials the others at leisure.

The simulation runs this code on a network that loses and reorders frames. In 2 of 10,000 histories a worker missed a deposed leader's notice, and stayed with it for ever: its refusals kept the line from
going quiet, so no ping was sent. A refusal now asks for a new notice.

An idle worker also asked for inquests each second. A heartbeat's reply now says when some wait, which halves its calls.

## The leader's roofline

5,000 workers of four slots, with trials of 4.7 s, make these calls each second. The costs are shares of a profile with 2,500 stubs.

| | A second | Each | Cores |
|---|---|---|---|
| Frames in and out, with TLS, the kernel and waking threads | About 11,000 | 0.07 ms | 0.8 |
| Heartbeats and leases | About 7,000 | 0.03 ms | 0.2 |
| Reports: parsing, checking and scheduling | 4,255 | 0.08 ms | 0.35 |
| The log, the state and the scheduler's tick | 4,255 | 0.14 ms | 0.6 |

That is two of four cores, so **there is no tier**. Twice that fleet would need one, and the followers' relay is its beginning. What remains is mostly system calls and wake-ups, for one small message at a time.

## People first

- A stream's TLS hello offers the protocol `tidemark-worker`. The doorway reads that before it spends a handshake, lets all others go first, and keeps a tenth of the connections for them.
- After an election, three calls of each worker arrive at once. They took all 48 threads, and receipts and people's reads queued behind them. Now half the cores compute them (`Lanes`).
- I had written `exceptionallyAsync` for refusals, which changes threads on success too. That hand-over was about a tenth of an idle leader's CPU.

## A relay names the caller's authority

A follower vouched for the workers that it relayed. After a partition healed, it could know the leader again before it had applied the retirement of an authority, so a retired worker was heard for a moment.
A model found that, testing rotations under faults. A follower could refuse to relay until it is up to date, but it cannot know that without asking the leader for each call.
So it passes on the certificate's issuer, as it does a token, and the leader decides. `StreamTest` gives one follower an authority that the leader lacks.

The fault suite's real workers had silently made plain calls, since its recording relay spoke no WebSocket. It now has a port for each coordinator and passes frames on, so those workers fail over by themselves.

## Measured

All with **stubs**, once each, by `checks/bench/stub-fleet --coordinators 3 --cores-each 0`. Three coordinators and all the stubs shared eight cores, five of them with other work.

| Workers | Build | Join | Idle leader, cores | Of the ideal | Acknowledgement, p99 | Loaded leader, cores | No save after a kill; a freeze |
|---|---|---|---|---|---|---|---|
| 400 | First | 28 s | 0.33 | 97.3% | 23 ms | 1.4 | |
| 2,500 | First | 75 s | 0.49 | 98.1% | 531 ms | 1.8 | 5.8 s; 3.4 s |
| 2,500 | Slower redials | 99 s | 0.50 | 98.9% | 384 ms | 1.3 | 4.4 s |

The stubs' own side of the handshakes bounds the joins: it took more CPU than the three coordinators' together.

All three runs came before `Lanes` and the mended hand-over, whose gains are not measured by themselves.

**5,000 stubs** ran once after those, on five coordinators with four cores each of a nearly idle machine. They joined in 24.9 s, while the slowest read took 0.27 s. Idle, they took 0.73 of the leader's cores.
Loaded, they saved 4,216 verdicts a second, which is 99.1% of the ideal, with acknowledgements at p99 in 97 ms. The leader then used 2.9 cores, where the roofline says two. Twenty kills and freezes were not run.


In the fault suite, with six stub workers on streams, saving resumed after 17 losses of the leader in 0.84 s at the median and 1.96 s at worst.

## Twenty kills and twenty freezes, with 400 stubs

One run of `checks/bench/stub-fleet --workers 400 --kills 20 --freezes 20 --cores-each 0`, at 7c62030c. Five coordinators and all the **stubs** shared
**5 cores of a busy machine**, whose load average was seen between 88 and 117 on 32 cores. A Maven build with tests used the same cores through the sixth kill.

| The leader is | Nothing saved: median | Worst (the goal is 3 s) | Nine in ten workers acknowledged: worst | Slowest read |
|---|---|---|---|---|
| Killed, 20 times | 1.35 s | 2.67 s | 4.23 s | 1.59 s |
| Frozen, 20 times | 0.98 s | 1.59 s | 2.62 s | 0.99 s |

The worst kill was the second, and the next worst took 1.79 s. The stubs joined in 38 s. Idle, they took 0.43 of the leader's cores.
Loaded, they saved 333 verdicts a second, 97.9% of the ideal, with acknowledgements at p99 in 190 ms. This run says nothing about 5,000 workers.
