# A request's id that another team had used gave a 500

Status: fixed in 0.10.0.

Found by a model, testing the operator's tools. It sent `POST /v1/teams` for two names with one `id`.

**Cause.** The state took the second for a repeat and did nothing. The leader then looked for a team that had not been made.

**Fix.** It answers 409, and says to draw a new id.

**Test.** `AccessTest.anIdThatAnotherTeamsRequestHasUsedIsRefused`.
