# A sick machine is still believed alone in some cases

Status: mended in 0.9.0, by [one rule over executions](../one-rule-confirms-a-failure.md). The second and third rows now end inconclusive, and an operator can lift the alarm of the first. The last row is an alarm if one machine gives both results. A wrong pass that is never rechecked is a limit.

Found by a model, mending how findings are saved. [Findings need a witness](../confirming-findings.md). But in each row below, the leader gets the same reports in both cases, so no rule of its own can be right in both.

| A sick machine | Its twin | What happens |
|---|---|---|
| Passes with wrong digests | A job that now and then does not replay | An alarm, which stays until the content changes |
| Finds the same breach in a new JVM, and no other worker comes for a minute | A wrong job, on a fleet that has shrunk | The failure is saved |
| Throws, and the only other worker cannot run the commit | A job that throws, beside one broken worker | The failure is saved |
| Throws, while the sound worker is away | A job that throws, within an hour of the fleet's shrinking to one, or of an election after that | The run is inconclusive, and can be tried again |
| Throws one thing, and the only other worker another | The same, with the two swapped | The same |
| Fails a seed once | A leak that never recurs | The seed passes |

Waiting longer only turns a row's wrong failure into its twin's missing one. What tells them apart is one more sound machine. A wrong pass of a seed that is not rechecked is believed too, since a witness for each would double all work.

**Test.** `ConfirmationTest` and `ConfirmedFindingsTest`.
