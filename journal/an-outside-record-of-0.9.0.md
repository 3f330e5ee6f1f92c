# An outside record of 0.9.0

The fault suite shares its authors' idea of what can go wrong. So a model that wrote none of the cluster listed what the design and the manual promise.
It recorded what clients sent and got while nodes failed under load, and checked the record against that list. Its recorder and checker are Python scripts that share no code with the product or the suite, and are not in the repository.

**The log kept every promise in every run. Reuse did not:** there were five finds, in which a commit passed beside a known failure, or had two verdicts. They are mended, but for the cases under [What is left](#what-is-left).

## The promises, and what the record must show

| Promise | The record must show |
|---|---|
| 1. Saved is safe | A verdict that a receipt or a read has shown is in every later listing, and is that very execution |
| | An accepted run is never unknown. At the end every coordinator serves every chunk of the real jars, by digest |
| | Nothing is saved, accepted or read while no majority remembers |
| 2. One verdict | A seed is saved once, is listed once, never changes, and is what a worker had made. Receipts are true |
| | A label has one content. A repeat or a rebuild gets its run, and a cancel brings a new one |
| | The last counts are those of the listing |
| Reuse | Every verdict is the one that the commit's own jar gives. A change that is never read is reused, and a changed class is not |
| | A failure keeps every alike commit from passing, at any seeds and size |
| 3. Replay | The files that a replay writes have the saved digests, for reused verdicts too |
| 4. No false pass | A pass has every seed, its rechecks, no alarm, and no true failure that was acknowledged before it |
| | A right job passes, a wrong one fails, and the command's exit code says so |
| Witnesses | A commit's first saved failure was seen on two machines. None is a sick machine's, and a distrusted machine gets and saves nothing |
| 5. Progress | No read shows less than an earlier read or receipt, or more than workers had made. Revisions lie on one line |
| Recovery | Nodes become ready, and runs end. A sealed node rejoins, and a copy of its disk does not. `declare-gone` lasts, and ends. Wiped disks found nothing |
| Teams | A token acts only for its teams, and a revoked one not at all. CPU time goes by weight |
| Time | The gaps between the receipts of one probe at each coordinator |

Three things make the record sharp:

- **Each stub execution carries a random number.** So a verdict that is lost and made again shows, though its digests are the same.
- **Made-up jobs have real jars of up to four entries,** and a trial's digests follow from the entries that it reads. Some entries are read by one seed in 23 or 31. The checker can so work out the true verdict of any commit and seed.
- **Readers ask every coordinator,** also one that is cut off, and half of the time through its relay.

The checker has 28 rules. An honest record was doctored in 39 ways, and each was caught by the rule that it was meant for.
On a build from before [late failures](bugs/late-failure-does-not-reach-back.md) reached back, the checker found that bug in a run of 85 s.

## The runs

A *campaign* takes six minutes on one busy machine. It has three coordinators, two real workers, and four stubs, of which one is sick.
The leader is killed, paused and cut off. All are killed, and one returns on an old disk. A bare majority saves, and then forgets. A node seals, one is declared gone, and the sick machine is distrusted.
A *heavy* one has only stubs and fewer faults, and submits 700 to 850 made-up commits and repeats.

| Build | Run | Stub verdicts saved | Result |
|---|---|---|---|
| `5454edc1` | Campaign | 5,243 | Find 4, and two mistakes of the test |
| `5454edc1` | Heavy | 7,435 | Find 5 |
| `5db6adf3` | Campaign | 5,622 | All held |
| `5db6adf3` | Five coordinators lose two. The others seal in turn, crash, and declare both gone | 1,264 | All held |
| `5db6adf3` | Heavy | 9,452 | Find 5 again |
| `5db6adf3` | [The whole gate](the-whole-gate-under-faults.md), on 66 machines | 51,622 | All held. Four rules had no case |
| `e0a6f20d` | Heavy | 7,794 | All held |
| `e0a6f20d` | Campaign | 5,326 | All held |
| `972efcc1` | Campaign | 5,155 | All held |

On the gate's machines, saving resumed 1.1 s after each loss of the leader. The campaigns' times were not judged, since their coordinators lacked the cores that the manual asks for.
There a lost leader cost 1.1 to 3.4 s, and a kill of all with their restart 6 to 11 s. A team of weight 3 beside one of weight 1 had 74 to 84% of the time, over half a minute. `--fail-fast` was red within 0.3 s of the first saved failure.

A real job also read its jar in 19 ways, such as a relative URL, a bundle, its package's version and a multi-release entry, and the thing that it read was then changed.
Eleven ways ran again, and five were refused or threw. Three were reused, and replayed to their digests, since a trial learns nothing by them.
One of those is a new `URLClassLoader` over the job's own code source, which finds nothing in a trial, and should find the file outside one. That was not followed up.

## The finds

Finds 1 to 3 came from reading the code, and 4 and 5 from the record. Each was shown through the API, with made-up trials and a control. [The bug's page](bugs/late-failure-does-not-reach-back.md) has the cures.

| | What happened | Now |
|---|---|---|
| 1 | After 32 other failed commits, a new commit passed with the verdicts of one that was itself red | Mended |
| 2 | A new commit did not take up an alike one's unconfirmed failure, if that run had saved nothing, or five alike commits were newer | Mended |
| 3 | A failure reached no alike commit if a trial of its run had timed out before it | Mended |
| 4 | A failure that a trusted machine had found was dropped for new commits, once the machine that confirmed it was distrusted | Mended |
| 5 | One run of a commit echoed a lender, and another executed the same seed. Different digests raised no alarm | Mended in the two orders that were shown |
| 6 | `tidemark_team_new_runner_seconds_total` rose by 1,446 s in three minutes of the gate in which no new runner was counted. It counted each heartbeat of a trial that had made no step, a warm one's too | Changed in `b2a236be`, and not recorded again |

Finds 1 to 4 have one cause. The search for lenders was built on the rule that what it leaves out only costs a run. That is true of a pass, and not of a failure.

**The test's own mistakes.** It took `chunks-missing` after an election for a refusal of the label. It expected the receipt `unwanted` for a distrusted machine, where the cluster says `unconfirmed`, so the rule now also requires that the result is never listed.
And its rebuild added a `git.properties` to a jar that had none, which is another build. Each was corrected by the model that wrote the test, and nobody else checked that.

## What is left

- An unconfirmed failure at another size casts no doubt on an alike commit. The script of find 2 still shows that.
- A seed is executed beside its echo, and the two are not compared, under `--no-reuse`, or if a run joins a commit that is already at work on other seeds. A campaign may meet the second case.

## What was not checked

- Real workers' own receipts. Their verdicts count as saved once a read has shown them.
- That a majority's power loss keeps what was saved. In the gate only the leader lost power, and the other four could have hidden a missing sync. A killed process keeps its unsynced writes.
- Whether a real verdict is right, beyond that the right jobs passed and the wrong one failed.
- Retention, backups, upgrades, changes of members or authorities, full or slow disks, and one-way cuts. The fault suite has most of those.
- Reuse with a real Flink job, beyond one unread resource in `exposure`.

## What a second reader found

Another model read the changed fault tests and this record's three corrections, and ran nothing. These are not tightened yet:

| Where | Looser in that | Cure |
|---|---|---|
| The record | It always accepts `chunks-missing`, and never uploads again | Upload again, and require acceptance |
| The record | After a distrust it excuses the last 3 s, and results that are kept beside a verdict | Check every result that is reported in that span |
| The record | It no longer adds a `git.properties` to a jar that had none | Expect a refusal, and say in the manual that this is another build |
| `StubMachines` | Only 12 stubs dial at once, so `stub-fleet` no longer tests a fleet that starts all at once | Make it an option |
| The traffic's `Job` | It declares its events, which gives the scheduler a hint that it lacked | Run the two old rows without it too |
