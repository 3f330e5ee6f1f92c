# The dashboard said four things that were not so

Status: fixed.

Found by a model, testing the dashboard in a browser. 

| It showed | Cause | Now |
|---|---|---|
| 3 s left, for a run that took 40 | Runs ahead that were never timed counted at a guess | No estimate until they are timed |
| A worker as idle while it looked for causes | Only trials counted as busy slots | Both count, and the API has `explaining` |
| "running" in a queued run's title | The title and the badge were worded apart | One word for both |
| A graph with no mark, and no word on that | No rule found an operator | It says so |

These, [the green page](pipelines-page-is-green-for-broken-commit.md) and [the story](story-leaves-out-its-event.md) were then looked at in Chromium, on the packaged product with a real worker. Each was right.

**Test.** `FairShareTest.noEndIsForecastBehindARunThatWasNeverTimed`, `InquestQueueTest.aWorkerThatLooksForACauseIsNotShownAsIdle`, `DashboardVisitTest` and `JobMapHtmlTest`.
