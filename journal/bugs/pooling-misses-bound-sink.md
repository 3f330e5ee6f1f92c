# A sink that pools its ids, and was bound by name, found no lingering transactions

Status: fixed in 0.6.0.

**Found by** a model, trying the suspects of the last release.

**How it showed.** One job had other traces when it was bound by name than when it was bound by topic. I found no job whose verdict changed: an open transaction of rolled-back rows holds nothing up in a trial.

**Cause.** The producer put the output's name in place of the record's topic. The connector asks the broker for open transactions by the real topic, and got none, so its aborts never ran.

**Fix.** A record keeps its topic beside the name that it is bound to.

**Test.** `OutputHazardsIT.aSinkThatPoolsItsIdsActsAlikeHoweverItIsBound`.

**Cost.** None.
