# One rule over executions confirms a failure

The rule is `Confirmation`, a function of a seed's executions that reads no clock.
