# A trial decides whether the deployed release keeps the contract

**The problem.** An upgrade's trial holds both jars to the new contract. The command compared the two stored contracts, and dropped the upgrade if they differed. That erred both ways. [Spaces in a formula](bugs/respelled-contract-skips-upgrade.md) and [a number of keys](bugs/script-keys-count-as-another-contract.md) let a commit pass that could not restore production's state. [A changed model](bugs/changed-model-fails-the-deployed-jar.md) failed a right one. And a commit that really changes its contract, the likeliest to break a restore, was never tested.

## Options

Only the last was built.

- **Compare normal forms,** and the class files that a model reaches. `0 + sum(x)`, a schema's comment or a refactored helper would still count as a change, and each would stop the judging of rows.
- **Call every changed contract inconclusive.** Each change of logic would then be gated without the flag, and so untested as before.
- **Judge each row by the contract of the release that wrote it.** A window that spans the upgrade has the old sum and the new one in it, and keeps neither.
- **Run the deployed release under the new contract, and see.**

## The design

`Succession` first runs the trial with both releases. If it does not pass, the seed is run with the deployed release in the place of both. If that passes, the release keeps the contract, and the failure stands. Otherwise the new release is judged in the place of both, and `BareRestore` tries the upgrade with no judge.

The first plan was to judge the new release with no previous one. But a job that cannot restore its own savepoint fails the control too, and would then have passed with no upgrade in its trial. With one release in both places, a seed keeps all its faults.

A control may miss what only some orders of arrival show. So if terms with one spelling differ (`ContractOutline`: names, guarantees, watermarks, the window), the first two steps are left out. Under `compare`, each release is its own standard, so an undecided comparison takes the control's place.

The bare restore has 2,000 events, and the inputs, outputs and tables of both specs. If the old job cannot run on the new records or tables, it is tried again on the old ones. If neither serves both, the trial is inconclusive. It has no rollback: a commit that adds a stage passed without `faults.exclude` before, and still does.

## What it costs

These are counts from the code, and were not timed. A trial that passes with both releases costs what it did. One that fails is run twice. After a change of formula or model, a seed that meets the old release is run three times, and once more at 2,000 events. The stored spec also holds the old inputs and outputs. A deployed release that cannot be planned at all makes the run inconclusive, where it was refused.

[State that is dropped without an error](bugs/changed-contract-hides-lost-state.md) is found by its names, since no row is judged.
