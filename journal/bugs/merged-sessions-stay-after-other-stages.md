# A session's parts stayed and passed if the stage had no key or purged, or a join, union or model followed

Status: fixed in 0.6.0.

Suspected by the model that fixed [the same bug under `stages`](merged-sessions-stay-under-stages.md). A model testing the connectors showed it for a stage with no `key`.

**How it showed.** A job upserted sessions to Kafka by their bounds, and deleted nothing. It passed 8 of 8 trials under each of these contracts:
a window with no `key`; `purges: true` for a trigger that does not purge; a union with other sessions, or with minutes; an interval join, with the
sessions on either side; a model that doubles each total. A union or a model *before* the window had never hidden it.

**Cause.** A row's session was worked out at the output, from the record's `Total`. That has no key unless the stage states one, gets a new id
at a union or a pair, and ends at a model. So the check was switched off for all of those, and nothing said so.

**Fix.** The window itself says what a firing replaces, and each record carries the `FiredSession`s that it stands for, under the job's own key.
A firing that has emptied its window is no part of the next. A row of no session must stay. A model's record stands for a session if it holds
one of its bounds, and two such rows clash only if their keys differ in nothing else. So a model may keep a numbered correction for each firing.

**Tests.** `MergedSessionsInAGraphTest`: 23 of its 24 cases fail without the fix. On Flink, with faults, the job now fails under each contract above:
8 of 8 trials, or 1 of 8 with a join, which drops most merged sessions as late. Each twin that sends tombstones passes 8 of 8. With a trigger that purges,
keeping the rows passes 8 of 8, and deleting them fails 8 of 8.

**Not decided.** A model whose rows hold no bound of their session, or whose keys differ in more than the bounds, is taken at its word.
With an interval join before the window the job passes before and after, presumably since no pair is ever late.

**Cost.** The record behind each row of such an output is kept to the end, and a model stage keeps an entry for each session. No format changed.
