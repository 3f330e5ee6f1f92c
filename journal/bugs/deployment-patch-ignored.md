# A draft ignored the patch of a deployment's image

Status: fixed.

Found by a model, testing `init`. The image `flink:1.20.0-java17` was drafted as `1.20`, so a job that FLINK-35886 breaks on 1.20.0 passed with no word of it.

**The fix.** `init` takes the patch from the image's tag, if that names exactly one of the release. A pass for a name with no patch lists as assumed each bug of its early patches that the job can meet.

**Tests.** `FlinkDeploymentTest`, `DifferenceTest`.
