# With two consumers, the upgrade was a rollback

Status: fixed.

Found by a model, testing the gate. A spec had the consumers `old` and `new`. The second added a stateful operator, so the spec excluded rollbacks. Once it was deployed, every later commit failed with `crash-loop`.

**Cause.** Versions stood in one line, with the previous release first. So the deployed `new` was upgraded to the next commit's `old`.

**Fix.** The deployed release names its successor: the consumer of its own name, or else the first that it did not have. A trial that starts in that release steps between the two, and on to newer ones. Starting from the deployed commit's `old` would have kept the one line, but production's own step would never have been tried.

**Cost.** Where the successor is not the oldest consumer, only trials that start in the deployed release roll back to it.

**Test.** `ChangedContractIT.theNewestConsumerIsNotUpgradedToTheOldest`, and `FormerTermsTest`.
