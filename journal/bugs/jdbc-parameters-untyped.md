# The simulated PostgreSQL ignored the types of parameters

Status: fixed in 0.6.0.

**Found by:** a model, testing the connectors.

**How it showed.** `? / ?` of two longs gave a fraction, `? * 100` rounded a decimal first, and text and an `Instant` went into a `timestamptz`. Three wrong jobs passed, and a right one failed.

**Cause.** H2 guesses a parameter's type from its neighbour. PostgreSQL takes it from the driver.

**Fix.** A statement is compiled for each list of bound types, with a cast on each number and text. A bare parameter for a column of another kind is refused, and so are the classes that the driver cannot send. `stringtype=unspecified` is now simulated. On MySQL whole numbers are cast as decimals, since it divides them so.

**Test.** `PostgresDriverFidelityTest` sends 23 cases to PostgreSQL 15 and to the simulation, each as an insert and as an upsert. It also found that H2 has a state of its own for a number that is too large.

**What is left.** Text inside a larger expression is still converted, and so is a typed null. MySQL was not run.
