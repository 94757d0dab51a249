# The manual's repeat of a first start never served

**Found by** a model that followed the manual's bootstrap.

**Symptom.** After a first start with a wrong `topology_file`, the operator emptied two data directories and repeated `--bootstrap`. All nodes stayed `recovering`.

**Cause.** The first start deletes the marker `first-start`, without which `--bootstrap` has no effect. The manual did not say to copy it again.

**Fix.** The manual now does. The product is unchanged: without the marker, a `--bootstrap` that was left in a service definition would found an empty jurisdiction after the
loss of its disks, and refusing it would stop such a node from recovering. `DeployCommandsTest.bootstrapFormatsOnlyOnce` keeps that behavior.

**Test.** None for the text. The finder's control, which copies the marker again, served.
