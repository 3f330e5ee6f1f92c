# A sink that forgot `EXACTLY_ONCE` passes its own draft

Status: fixed.

**Found by** a model, testing as a newcomer. A `KafkaSink` had a transactional prefix and a time-out, but no `setDeliveryGuarantee`.
`init`, `confirm` and `run` gave a pass, though the same seeds commit rows twice.

**Cause.** `StarterSpec.guarantee` copied the sink's setting, and took the weaker one where it found none. `ScriptSpec` did the same for a Kafka table
without `sink.delivery-guarantee`. That was [chosen](../init-learns-by-sampling.md) so that more drafts would pass, which is the wrong aim for a draft.

**Fix.** Both draft `exactly-once`, whatever the sink says. The remark on the line names a weaker setting, and the finding `duplicate` names the cure.

**Cost.** A team whose readers can bear repeats sees one failed run, and edits one word.

**Test.** `InitIT.aSinkThatForgotItsGuaranteeFailsItsOwnDraft`.
