# Rules that assumed a small and steady fleet

Status: fixed in 0.7.0.

Found by a model, loading the cluster with stub workers.

## A hanging commit never ended

With 30 steady workers it ended in 31 s. After 6 had left it took 573 s, and with a third replaced each minute it had not ended after 900 s.

**Cause.** Ending a run waited for two things that are never true of spot machines: nine in ten of the last hour's peak are here, and every worker has tried. Those waits protect *verdicts* from broken machines.
But ending a run saves nothing, and can be undone by submitting it again.

**Mend.** A rule waits only for the workers that were there when its question came up.

| Rule | Ends a run when | Whoever is away |
|---|---|---|
| `Hopelessness` | Four seeds have three witnesses each, and every worker that was there by then mostly fails | If five that have concluded other trials agree, or most of a small fleet, or any ten |
| `RollCall` | Nothing was saved for five minutes since a failure, and each worker that was there at the next failure has failed once more, has nothing to try, or has left | Always. It covers small runs, a few bad seeds, and large machines that have gone |

The rules for saving an inconclusive verdict are unchanged.

A run also says what it waits for as soon as every worker that is here has failed at it. Before, each had to run out of seeds to try, and `one-bad-machine` once missed its 20 s on a busy machine.

**Rejected.** A plain timer since the last verdict would end a run of long trials that one broken machine had failed fast. Forgetting absent workers sooner would let broken ones save verdicts while the sound ones are paused.
A goodbye on SIGTERM is still worth having, but a machine that is taken away says none.

**Left.** A trial that lasts longer than any worker lives is never reported, and so neither rule sees it.

## Workers with one name spun

Each one's request for work ended the other's, which asked again at once: 3,024 calls a second from ten idle workers. Each also made the leader drop the other's leases.

**Mend.** A worker sends a random number for its process. Refusing the newcomer would cost each restart 4 s, so the newcomer gets the name, and the other is refused if it speaks again. It keeps asking, and takes over if the holder goes silent.
If it exited, its supervisor would restart it and it would take the name back. The leader's log, the worker's, `cluster status` and the dashboard all say so.

## Connections filled the leader's heap

Jetty kept a table of 100 KB for each connection's headers: 616 of 789 MB at 2,000 workers. It is off, and the limit on connections now follows the heap too.

**Tests.** `ElasticFleetTest`, `ConnectionWeightTest`. The run that starved has [its own page](../waiting-earns-a-place.md).
