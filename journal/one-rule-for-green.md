# One rule decides what is green

**Problem.** `RunView` decided a run's outcome, and `--known` had a second copy of that rule, which granted exit 4 unless it thought of a doubt. Four bugs were differences between the two.

**Choice.** `GateRule` gives a run's `Obstacles`: the runs whose failures count, and the doubt that would remain with no finding at all. The outcome is a function of those two, so a new doubt cannot reach the outcome and miss exit 4.
The API, the dashboard and the reports show that outcome, and stay red for a listed problem. The command adds only what needs every verdict: each finding is listed, and each failed trial finished.

| Option | Judged, not measured |
|---|---|
| Mend the command's copy | It would need the coordinator's table of contents, and would drift again |
| Send the list to the coordinator | The leader would scan up to a million verdicts of each of a thousand runs for one answer |
| Count outputs and endings in a run's row | Replicas of two releases would write different rows, and old runs would lack the counts |
| **Name the runs, and let the command page through them** | Chosen. Nothing stored changes |

A failure or an alarm in another row must raise a run's revision. While 0.7.0 can still lead, only passed runs get that, as they do there, so no revision falls.

**Cost.** The status of any run that has ended reads the rows of its content's runs, as that of a pass did.
