# Options that choose rows counted as tuning

Status: fixed.

**Found by** a model, testing scripts and recordings.

**How it showed.** A commit gave a `filesystem` source a `source.path.regex-pattern`, or took its `source.monitor-interval` away. The real job would skip files, or never read a new one. Both passed with "proved loss".

**Cause.** All of `scan.*`, `source.*`, `sink.*` and `properties.*` could differ from `contract.ddl`, since trials put them to the test. That holds for Kafka. A stand-in ignores them.

**Fix.** Only Kafka's tables keep that rule. For any other connector, `AgreedOptions` lists what is harmless: parallelism, sizes of batches, retries, timeouts, caches and the rolling of files. A folder's interval may change, but not come or go. The same list stops a start position, a sink's filter, a replaced sink's guarantee, and a replaced source's `ignore-parse-errors`.

A list of the options that choose rows was dropped: a connector that nobody thought of would pass again.

**Cost.** A file that lacks such an option must get it. The run names the option and its value.

**Test.** `AgreedTablesTest.anOptionThatNoTrialTriesMustBeKnownAsHarmless`.
