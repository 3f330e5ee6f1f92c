# Equal collections had different hashes

Status: fixed in 0.7.0.

**Found by** a model, trying public jobs. A `HashMap` with Guava's set of weekdays as a key did not find the equal `EnumSet`. Beam could not read its own options, for the same reason.

**Cause.** The hash of a class or of one of the JDK's enums differs between real processes, so a trial salts it. The JDK's long-lived tables must see a constant, so it is salted only while the
pipeline asks. One of the JDK's sets therefore hashes as its asker sees its elements. Guava's set asks for itself, and keeps the answer.

**Options,** weighed on paper.

| Option | Why not |
|---|---|
| Salt only where Flink places a key | A job that writes `Objects.hash(card, day)` into its rows or state would pass |
| Salt the JDK's collections whoever asks | The JDK and Flink's planner keep tables that are keyed by lists of classes, from trial to trial |
| Salt by who called the table | A table that a collector or a deserializer fills is read by the job |
| Salt only in the job's own classes | Its key may hold Guava's set in one record, with a kept hash, and the JDK's in another |

**Fix.** Only the collections' interfaces make objects of different classes equal, and they define the hash. So when a pipeline's list, set, map or entry returns a hash, `CollectionHashes` works out what the
interface demands, with and without the salt. If the hash is one of the two, the asker gets the one that the JDK's collection would give it. Any other hash is the class's own business, and stays.

Every call of `hashCode` in a pipeline now counts as the pipeline's asking. Before, a call on one of its own types did not, so a subclass of `HashSet` had one hash as itself and another as a `Set`.

**Left** [until 0.8.0](large-collections-hash-apart.md). A collection of over 10,000 elements is not walked. Nor are the collections in Flink's own jars, or a hand-written annotation that equals the JDK's proxy.

**Test.** `EqualHashLeaks` draws nested values twice, with other classes each time, and looks each up by its twin, also from inside another hash.
