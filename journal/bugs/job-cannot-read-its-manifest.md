# A job did not get its own jar's manifest

Status: fixed in 0.6.0.

Suspected by a model, from [the fix for build stamps](build-stamp.md), and then tried. A job chooses its profile by its manifest, which it reads in one of four ways. With a cast to `JarURLConnection` the right job was refused, since `main` threw.
With `instanceof`, with a test for `jar:` in a class's URL, and with `Package.getImplementationVersion`, it took its default. So the build whose manifest chose a wrong profile passed.

**Cause.** Resources had URLs of a protocol of our own, to hide where a machine keeps the jar. And no package was told of its manifest. A URL that was made relative to such a one also gave the first's content.

**Fix.** A resource is `jar:file:/pipeline/N.jar!/NAME`, where N is the jar's place. Its connection is a `JarURLConnection`, also for a URL that the job has put together from text. The `JarFile` that it gives has
sorted entries and no times, since a worker's copy differs in those. All of them read through the one method that notes stamps, so a rebuild is still told from the build that was tested.
The packages of the job's own classes have their titles, versions and vendors, none of which is a stamp.

**Test.** `OwnManifestTest`. The four jobs were run before and after the fix, with both manifests.

**Cost and limits.** Code that sees a `jar:` URL and opens the jar as a file is now refused for that, by name, where it took another path than on a cluster. A class's `CodeSource` still names no jar. The packages of
well-known libraries have no version, since their classes stay loaded from one commit to the next. A job that puts a resource's URL in a row has other digests.
