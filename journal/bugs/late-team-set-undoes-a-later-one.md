# A late copy of `team set` undid a later one

Status: fixed.

**Found by** a model, testing the operator's tools. A relay held back the first try of a `team set`, whose second try succeeded. A later command gave the pipelines to another team. The held bytes then arrived, and gave them back, with their jars.

**Cause.** Unlike a submit or a mark, the request had no id.

**Fix.** The client gives it one, and from cluster version 0.8 the state applies each id once. Tokens and authorities need none: a name is never used twice, and a retired authority never returns.

**Cost.** One small row for each `team set`, kept for good.

**Test.** `AccessTest.aLateCopyOfAHandoverDoesNotUndoTheNext`.
