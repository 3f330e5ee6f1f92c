# Waiting earns a place

**Problem.** Workers served the smallest run, and one turn in eight the oldest. With an older soak and a stream of slightly smaller runs, a run of 7 s got no verdict in 175 s. It was neither, and waiting changed nothing.

Smallest-first is worth keeping: equal runs end in turn, and a pull request's 200 trials overtake a queue. So the question was what an overtaken run is owed. Only the last option was built; the others were worked through on paper.

| Option | Why not, or why |
|---|---|
| Rank by wait over size | A new small run starts last. Behind 20 runs that have waited 8 times their work, it waits 8 times its own |
| A deadline of some times the work | An overdue soak then takes the whole fleet for all that it has left |
| Order by the finish under processor sharing | Needs each run's cost before it starts. Cold first trials overstate it, so equal runs would swap places |
| Share among pipelines | A burst of 40 would all end last, and every worker would load all 40. A nightly and a pull request of one pipeline still starve each other |
| **An overtaken run is owed the CPU time that overtook it** | Chosen. A queue in order owes nothing, so it behaves as before |

`Arrears` splits each reported trial's time among the older runs that rank behind its run. A run that is owed 5 s of the fleet is due, and due runs share every second turn of each worker until they are repaid.
That is a fair share by CPU time between those that overtake and those that wait. Weights would go into the split. The turn for the oldest run is gone.

**Tested** by `ElasticFleetTest`, on drawn fleets and sizes: the run ends within a bound of its own work, and the stream keeps 40% of the fleet or more.

**Left.** The rank still counts trials and not their cost, so a cheap run waits behind an older, smaller, costly one until that ends. Nobody is shown a place in the queue.
