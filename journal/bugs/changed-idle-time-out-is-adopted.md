# A script's changed idle time-out becomes its contract

Status: mended in 0.9.0. `contract.ddl` holds the settings that decide which rows are right, and a contract takes none from the script. `AgreedSettingTest` shows it. See [the decision](../the-spec-says-it.md). What follows describes 0.8.0.

**Found by** a model, reviewing the design. If the spec states no `idleness`, a commit that adds or changes `table.exec.source.idle-timeout` also changes the contract.

**How it shows.** One script that added a minute was inconclusive in 8 of 8 trials, over late events. Where the change makes no event late, nothing stands against it.

**Cause.** `ImpliedInput` takes the time-out from the script's `SET`, and `contract.ddl` holds only tables.

**Why it is open.** No fix was tried. Reading "none" into a spec that is silent would stop each right script that leaves its time-out to the DDL. Until then, state `idleness`.
