# One `confirm` turns all that a draft leaves unchecked into the contract

Status: fixed.

**Found by** a model, testing as a newcomer. A job with a wrong key, window, lateness and disorder passed after `init` and a bare `confirm`, and nothing
in the result said where its contract came from. The same command accepted assumptions and unchecked outputs. A draft that checked no output passed with "proved: nothing".

**Cause.** One mark stood for two things: "this was copied" and "this checks less". `confirm` deleted every mark, and left no trace.
`rows: any`, a tolerance, `lineage: values-only` and a script's copied tables had no mark at all.

**Fix.**

- A line that checks less is marked `CONFIRM BY HAND`: an assumption, an unchecked output, ignored fields, `bounded`, `preloaded`, a trusted timestamp and `rows: any`.
  `confirm` shows those and leaves them, so the run stays inconclusive until someone edits each.
- `rows: any` was drafted for every window with a function, and took loss and duplicates out of the proof. `init` now tries a trial without it, and drafts it only if that fails.
- `confirm` leaves the remark `COPIED FROM THE JOB`, and each pass lists the contract itself as not checked while it stands.
- A contract that can prove nothing of any output bars a pass.

**What no fix can do.** A draft cannot know that the window should be five minutes. Someone who confirms a wrong length gets a pass, which now says that its contract is a copy.

**Options.** Asking about each line at a terminal would break scripts, and people answer twenty questions as they answer one. Making `confirm` judge lines by their keys would
also hold back a line that the user has just edited, so the mark decides.

**A wrong guess.** The first plan was to bar every run that printed "proved: nothing". That would have stopped the manual's own draft, an unchecked stage before a window,
whose late routes are checked. There the report understated what was done, so `Proofs` now counts lateness beside an unchecked stage.

**Tests.** `ConfirmCommandTest` tries every mix of the two marks. `TrialScopeTest.aContractThatCanProveNothingBarsAPass`, `ProofsTest` and `InitIT` have the rest.
