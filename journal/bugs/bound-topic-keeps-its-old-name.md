# An output that was bound to a topic was still a topic itself

Status: fixed.

**Found by** a model, testing the sinks. The spec bound `prod.copies` to the output `copies`. The job forgot its prefix, wrote to `copies`, and passed.

**Cause.** The contract's own name always stayed a topic. A binding that nothing uses is refused, but not where each record names its topic.

**Fix.** A record to an output's own name ends the trial as inconclusive, as any unknown topic does, if the spec binds another topic to that output.
Dropping the name at the start would be simpler, but a bound name may be a sink's uid, and those are known only once the job is built.

**Cost.** A job that writes one output to both topics must bind both.

**Test.** `OutputPlacesIT`.
