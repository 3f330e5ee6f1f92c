# The size of an execution that Tidemark adds

**Problem.** A gate ended with a tail of 150 s. Its last seeds had three or four executions in a row, each with all 2 million events.

**Decision.** `Sizes` gives an added execution the events of a trial of the default size, and a budget in steps.
