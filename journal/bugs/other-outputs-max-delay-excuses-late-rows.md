# Another output's `max-delay` excused late totals

Status: fixed.

**Found by** a model, trying right jobs and their twins. A trigger held each total for 20 minutes under `max-delay: 2m`, and passed beside an archive with `max-delay: 1h`.

**Cause and fix** are those of [the opposite mistake](max-delay-ignored-beside-second-output.md): a stage now has the strictest delay of the outputs that it feeds.

**Test.** `StatedDelaysTest`.
