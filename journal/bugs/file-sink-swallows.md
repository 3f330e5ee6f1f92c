# A job's own file sink that swallowed `IOException` passed

Status: fixed in 0.6.0.

**Found by:** a model, trying the suspects of the last release.

**How it showed.** It passed 32 of 32, as did one with a `PrintWriter`. With a full disk, both lost half of their rows.

**Cause.** The files in memory never failed.

**Fix.** An outage also takes the disk away. Opening, writing and moving then throw, and `File.renameTo` returns false.

**Test.** `OutagesIT`. Both sinks now fail in about one trial in six.

**What is left.** A write fails only between two lines. A torn line would fail every sink that appends, and is still listed as not tried.
