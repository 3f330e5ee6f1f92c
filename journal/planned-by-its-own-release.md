# A SQL job is planned by its own release

**Problem.** Every job for Flink 2 was planned by 2.3. That refused SQL which 2.2 plans, since 2.3 demands an `ON CONFLICT` clause for some upserts. The refusal was the mild case: where both releases
accept a script, the plan under test need not be the one that is deployed.

**Options.**

| Option | Cost | |
|---|---|---|
| The older planner on 2.3's runtime | 31 MB a release | Nobody deploys that mixture, and generated code calls the runtime's internals |
| A host compiled for each release, as for 1.20 | About 85 MB a release, and a module with its own layer of classes | More than is needed |
| **2.3's host on the older release's own jars** | 42 MB a release | Chosen |
| Download a release when a job names it | None in the package | A replay must need nothing else at hand |

The host's sources compile against 2.2.1 and 2.1.1 but for one constant, and for six methods that only 2.3 calls. The classes that result name the same members as those compiled against 2.3, so one jar links on all three.
Flink's shaded libraries stay 2.3's. They are 23 MB, and differ in minor versions of Guava, Jackson, ASM and Netty.

One behaviour differs that the oracle knows of: on 2.1.1, as on 1.20.3, an operator whose two inputs are idle does not take the higher watermark. 2.1.1 is used because some jars of the later patches did not resolve.

**Any other release** is planned by the nearest host and is inconclusive until `assume.same-plan` is given. A spec that names no release is not: it claims nothing about its deployment, and the jars choose, as before.
DataStream jobs for 2.1 and 2.2 still run on 2.3.

**Test.** `PlannersIT`. No MiniCluster of 2.1 or 2.2 has been compared with a trial.
