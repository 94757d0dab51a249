# A node with closed standard streams wrote its log into its heap

**Found by** a model that tested hosts and deployments.

**Symptom.** A node that was started with `>&- 2>&-` exited without a message.

**Cause.** The JVM gave descriptor 2 to the file that holds ZGC's heap.

**Fix.** The launcher opens `/dev/null` on each closed standard stream.

**Test.** `LauncherIT.opensTheNullDeviceInPlaceOfClosedStandardStreams`.
