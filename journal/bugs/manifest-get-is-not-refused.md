# A job that reads a manifest's stamp as of a map passes

Status: fixed in 0.9.0.

Found by a model, testing the identity of builds. A job chose its behaviour by `getMainAttributes().get(new Attributes.Name("Branch"))`. It failed with its real manifest, and passed with the stamps taken out.

**Cause.** Trials see a manifest without its stamps, and `ManifestLines` refused a job that asked for one. It stood only for `Attributes.getValue`. So `get`, `containsKey`, a walk over the entries and a search of the file's text all found nothing. The result then only listed the stamps as not checked.

| Option | Why not, or why |
|---|---|
| Stand in for more methods | It leaves the other ways, and calls through `Map` or by reflection |
| Refuse every job that opens its manifest | It stops the many right jobs that only log their version |
| A second execution with other stamps | A job may react to one value alone, such as `Branch: release` |
| **Allow one way, and refuse all others** | Chosen. A way that nobody has thought of is refused, and not let through |

**Fix.** The manifest's stream refuses to be read, except by `Manifest` itself. The parsed lines are then kept in a map that answers for a line by name unless that is a stamp, and refuses everything else.
The line under "not checked" is gone, since nothing is left for it to say.

Two more ways showed while I listed them. `getResourceAsStream("/META-INF/MANIFEST.MF")` gave a Flink job the manifest of our stand-ins, which come first on its class path, even with `pipeline.keep`. The user's manifests now come first.
And the stream of a class's `CodeSource` was empty, so a `JarInputStream` on it found no manifest. Reading it is now refused, as opening the jar as a file always was.

**Cost.** A job that wraps the stream before `Manifest` gets it, or loads it as `Properties`, needs the `keep` line though it may only want its version.

**Test.** `OwnManifestTest`, with 17 ways to look.
