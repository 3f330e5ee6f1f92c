# Leases are soft, and blame needs witnesses

**Problem.** The schedule must survive an election without being in the log, and "inconclusive only when the trial is
itself the cause" must hold when several machines are broken at once.

**Nothing about leases is replicated.** A new leader reads the saved seeds, and believes what workers say they hold. They
take a second to say so, and what they hold lies just past the saved seeds. So the new leader starts in the middle of the
widest unsaved gap, and comes round to the rest last.

**Two witnesses are not enough.** Broken machines fail fast. Two of them would confirm each other's failures before any
healthy worker had finished one trial. So a witness counts in full only once it has concluded a trial of that commit.
Until someone has, it takes three, and waits for everyone who is still on a first trial. In the simulated fleet, four
broken workers beside two that are 40 times slower save nothing, and are set aside.

**Nor are two proven ones.** A flaky machine concludes most trials, so it is proven, and it fails fast, so it is the first to get
another flaky one's seed. Two of them beside ten healthy workers saved an inconclusive verdict, which is wrong for ever (`MachinesLackTest`).

| Option | Why not, or why |
|---|---|
| Count only workers that nobody has contradicted | At a run's start nobody has been |
| Have the witnesses agree on the step at which the trial ended | A JVM that crashes does not say, and a heap runs out at different steps |
| Every worker, or a majority | A looping seed would cost 200 cores 20 s each |
| **Five the first time that a run meets a cause, and then two who were never contradicted** | Chosen. Only a run that cannot pass anyway gets the cheaper rule |

The last three of the five try at once, so a commit's first inconclusive verdict takes three time-outs where it took two. Five flaky workers on one
seed were still believed, so [0.6.0 asks for ten](bugs/five-flaky-workers-believed.md).

**Order.** Shortest remaining first gives both "small runs overtake" and "equal runs finish in turn". I worked through a
virtual deadline instead, which starves nothing. But once 26 of 40 equal runs are done, its clock has passed the deadline of
all the rest, and a new small run waits behind them. So one worker in eight serves the oldest run.

**What the simulated fleet found** (the real scheduler and state machine, on a simulated clock):

| Case | First version | Cause | Change |
|---|---|---|---|
| 5,000 trials and 50 rechecks on 400 healthy slots | 5,197 executions | A trial in a worker's backlog looked late | Lateness counts from when its turn came. Now at most 5,150 |
| Every trial hangs for 10 s, on 40 slots | Abandoned after 50 s | Workers hung on their backlog before they could confirm each other | No backlog before a first conclusive result. Now under 45 s |

**Declined.** Letting a label be bound again after its pipeline was refused. It would spare one `--commit`, but "bound at
first submit" would then have an exception.

## The rules in 0.7.0, with their reasons

| Rule | Effect |
|---|---|
| [Teams share the fleet](../docs/teams.md#how-the-fleet-is-shared) by weight. Within a team the cheapest run goes first, and of equal ones that whose command began first | A burst delays only its own team, and a long upload does not cost a run its place |
| Runs in which one trial in 50 has stood still for 3 s share a fiftieth of the cores while others have work, and their stalled trials beyond that are stopped. A waiting run sends a few trials ahead to find out | A commit that loops does not hold up the others |
| A run that has waited may end later than its turn by a tenth of that wait, at most 60 s, and takes only the workers that this needs | In a long queue a few runs overlap, and each worker fetches and compiles fewer commits |
| A worker holds about 1.5 s of work ahead, and at most 0.4 s near a run's end | It computes through an election, and hoards no tail |
| Near a run's end, a worker starts no trial that one of the quickest quarter would finish sooner | Slow machines do not lengthen the tail |
| A trial that nobody needs any more is cancelled between two steps, and its runner stays warm | A run that fails fast, or is cancelled, does not delay the next |
| A worker starts with only a jar's [list of entries](../docs/workers.md#jars). If it is idle, it fetches that and the job's own classes during the upload | A jar's size costs its upload, and little else |
| A chunk comes from the worker that has the fewest deliveries outstanding | A slow machine does not slow the others' fetching |
| Seeds that take no [shortcuts](../docs/flink.md#shortcuts) go in a run's first third | The costliest trials do not make its tail |
| Near a run's end, a slow worker gets no trial that it would finish after all the rest | Nor do the slowest machines |
| An idle core reruns a trial that has taken 1.5 times as long as expected, or that a slow worker holds. In a run's second half, a busy one reruns any that has taken three times as long, and 3 s | Slow machines do not decide the end |
| The first failure of each kind, and the spec's share of passes, run again in another process, on another worker if there is one | Nondeterminism raises an alarm |
| An inconclusive trial goes to [other workers](../docs/workers.md#who-confirms-an-inconclusive-trial) before it is saved | A small or broken machine only causes a rerun |
| Three failures at what others can do set a worker aside, for 30 s at first and 16 minutes at most | It uses up no retries |
| When the first four or more trials all hang or run out of something, or most trials loop, and the rest would take over 10 s, the run ends. Once enough workers agree, it waits neither for absent ones nor for new ones | A hanging commit costs a few timeouts, also on spot machines |

### Witnesses of an inconclusive trial

Say two workers have 16 GiB and a third has `--heap 32`. The first two are paused, and the third runs out of
memory. Nothing is saved: the run shows what it is waiting for, and passes once they are back.

| An inconclusive result is saved once it was seen by | Because |
|---|---|
| Two workers, with as much heap at most, and `--stall-seconds` as the cluster's two best, to within a tenth | A smaller machine's lack is not the trial's |
| And ten that had concluded other trials of the commit. None may have failed, in its last 1,000 trials, at what another worker could do | Their machines can run it, and flaky ones are the first to answer |
| Or two with as clean a record, once another seed of the run was saved for the same cause | The commit is known to end so |
| Or else, while nine in ten workers are present, by all that can run the commit. If all who have concluded any of its trials are among them, ten do, or five that have concluded some commit's. While nobody has, three do with two such | Broken machines fail fast, and may be all that is left |
| Any two workers on which the trial ran to its end, if the oracle could not decide; or one, once all the others have fallen short | Neither lacked anything |
| The only worker, in a cluster that has one | There is nobody to wait for |

A witness backs only the ending that it saw itself. Once every worker has tried, a smaller one's other ending is passed over.

The cluster counts the most workers that it has had at once, through elections, until it has been smaller for an hour. Goodbyes lower that count, but not below ten. A
worker that comes back under a new name within 4 s counts twice for that hour, but is never its own second witness. Machines that have
yet to be upgraded count among the best too.

A run that the workers at hand can take no further ends after five minutes, inconclusive and with the reason. Workers that join after that are not waited for. No verdict is
saved for those seeds, so submitting it again tries them again. Meanwhile a worker repeats such a seed only on a core that would idle.

### Witnesses of an exception

A job that throws on every restart, or until its restart strategy gives up, fails. But a sick machine throws too. So such a
failure is saved only once a second worker has seen the same exception from the same place, or a new runner has if no other worker
can. A machine is waited for, as above, if it is away, has another harness, or was set aside over another commit. Its own new runner does not count if a worker as good saw the seed end otherwise. One that was contradicted in this run confirms nothing, and any trial that ran to its end contradicts. That is needed once for each exception in a run, and trials that end so meanwhile are run again. If the second
execution does not throw so, its result is saved, the leader logs both workers, and the first is set aside the third time.
