# A second output took away a `max-delay`

Status: fixed.

**Found by** a model, trying right jobs. Totals waited 30 s under `max-delay: 2m`, and failed once the job also archived its input. 0.7.0 passed it.

**Cause.** Stages and watermarks took the delay of the most patient output, and one that stated none ranked as five minutes. It won, and then allowed a steady wait of one second.

**Fix.** `StatedDelays` gives a stage the least delay that is stated by the outputs that it feeds. Outputs that state none do not count. Watermarks get the longest of any stage that goes by event time, or without stages of any output.

**Cost.** An output that states no delay shares the one that another output of its stage states.

**Test.** `StatedDelaysTest`.
