# An ignored field, or a session, failed a job that skips or filters

Status: fixed.

**Found by** a model, reading the fixes for [unchanged rows](upsert-without-unchanged-rows-fails.md) and [a forgotten deduplication](forgotten-dedup-passes.md). A column such as `written_at: ignored` was enough.

**Cause.** Both habits are known only by a row's values. The ignored field might be the total, so any ignored field switched them off. A merge might have deleted a session's row, so sessions did too.

**Fix.** A row may be skipped if some update of the trial changes a field that is compared, since a job that lost updates would be seen to. A session's row must also still stand in the end.
A window's function may filter if a sum or a count is compared.

**Dropped.** Asking only whether some compared field has an aggregate would pass a job that loses every update, beside `desk: last(desk)`.

**Cost.** Under `stages`, a skipped record of such an output is kept until the end. Where no compared field could show the mistake, lineage is the only check, and the right job still fails.

**Tests.** `UnchangedRowsTest`, `OtherHabitsIT.alsoIfAFieldBesideTheSumIsIgnored`.
