# A saved case passed while its bug was still there

Status: fixed.

Found by a model, working as a newcomer. A `rebalance()` mended nothing, but the case's late event no longer came just after the restore.

**Cause.** A case hangs on one timing. Trials near it were tried only under another harness version, though a change of the job shifts timing just as well.

**Fix.** Any case that passes is followed by those trials: its events under 16 other plans of faults, and 48 small whole trials. Doing that only when the graph differs was dropped: a setting or a line of code moves the timing too, and old cases hold no graph.

**Cost.** A passing case takes up to 64 more small trials. Another bug with the same kind of finding also fails it. It is a search, so a bug that shows in none of them still needs `run`.

**Test.** `CaseFileTest`, with stub trials.
