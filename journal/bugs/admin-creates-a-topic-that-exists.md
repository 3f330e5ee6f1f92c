# A main method that dies once its topic exists passed

Status: fixed.

**Found by** a model, testing the connectors. Its job created its output topic and waited for that. It deploys once, and never again.

**Cause.** The stand-in's `createTopics` always succeeded, even for a topic that it listed.

**Fix.** It answers `TopicExistsException` for a topic that exists, as the contract's do.

**Test.** `OutputPlacesIT.aMainMethodThatDiesOnceItsTopicExistsIsRefused`.
