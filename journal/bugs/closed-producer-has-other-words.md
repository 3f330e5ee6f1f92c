# A misused producer did not fail as Kafka's does

Status: fixed.

**Found by** a new comparison with Kafka's client on a stock broker: 16 of 38 answers differed. A job that reopens its producer on Kafka's words for a closed one would have failed only in trials.

**Cause.** The stand-in had words of its own, took a negative time-out in `close`, and threw one `ConfigException` that Kafka wraps.

**Fix.** It gives Kafka's answers. The tests' broker keeps its limit on timestamps. Only the topics that replay a trial's drawn dates lift it.

**Cost.** None. Bad settings are compared by the exception's class alone.

**Test.** `BrokerFidelityIT`. `PostgresFidelityTest` asks the same of PostgreSQL, and found no difference in 18 answers.
