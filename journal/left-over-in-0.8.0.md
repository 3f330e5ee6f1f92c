# What is left over, and has no test yet

The bugs with a test are in [the README](../docs/known-issues.md). These were seen once or only read in the code, or are what a fix left.
Each needs reproducing, and then its own page.

## A wrong job may pass

- An uneven hold of rows under a minute, or of a few rows, passes anywhere. A hold under a query's interval join is only listed, and so is a rolled-back row's partner that came after the checkpoint.
- Behind a log, a wrong test of a text is only listed as not proved.
- A jar's fixed starting time is judged only within a recording, and fixed offsets are never played.
- Only a JSON record's time is ever a bad value.
- MySQL's gap locks outside prepared transactions, a null set to null, Debezium's truncates and snapshots, torn lines, and refused commits of offsets are not modelled.

## A right job may not pass

- `compare` samples only ten reruns. A watermark whose lead varies, and an own operator with late events, are inconclusive.
- Some targets cannot be met, such as `MAX` of a window's sums. A large model or join can fill the heap, and a job that spins on a send through its own getter hangs.
- A run of two trials on a short recording can be inconclusive, with the wrong advice.
- A total over several keys that reaches its limit only after 100,000 of over 200,000 events is inconclusive. A partner's age of 30 days makes a trial take minutes.
- A job's own draft can fail if it changes a field only rarely. A text's format behind a filter that all eight control records miss is undecided.
- `flink-changelog` at the standard size did not end in 8 minutes.

## Production and the cluster

- All workers share one key. A flipped bit in the state's files is noticed only once it is read.
- On busy cores or slow disks, saving can resume later than promised: 12.9 s for 10 in one short run, which was not traced. If only the state's volume hangs, the leader stays for the watchdog's minute.
- Jetty's own 400 and 414 are HTML. `explain` often marks no operator.
