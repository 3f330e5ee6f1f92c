# The dashboard was green for a broken commit

Status: fixed.

Found by a model, using a browser. It showed in three ways.

| Seen | Cause | Fix |
|---|---|---|
| The nightly run of an old commit made `/pipelines` green, and so did one passed size of two | Each size's label counted as a commit | The newest revision is shown, at its worst size |
| A cancelled rerun of a failed commit was only inconclusive | Other runs' failures counted only against a pass | They count against any run that has ended and was not refused |
| The open tab of a pass stayed green | A run's page stopped updating at the run's end | It goes on, and links to the runs that failed |

**Cost.** An open tab asks every 2 s for as long as it is open.

**Tests.** `GateHistoriesTest`, `GateRuleTest`, and `PagesAgreeTest` in Chromium.
