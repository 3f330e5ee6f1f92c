# The dashboard's token read the default team's jars

Status: fixed.

**Found by** a model, reading the rules of ownership. Every team gets `reader.yaml` for the dashboard, and it read the specs, jars and recordings of the team `default`.

**Cause.** All tokens of `cluster init` belonged to that team.

**Fix.** `reader.yaml` belongs to no team. While `default` is the only team, all who have a token are of it, and the file still replays. Closing it there too would have stopped those replays for no team's gain. Prometheus should have a `metrics` token.

**Cost.** Once there is a second team, the people of `default` replay with a token of their own.

**Test.** `AccessTest.theDashboardsTokenReadsNoJarOrListOfEntriesOnceThereAreTeams`.
