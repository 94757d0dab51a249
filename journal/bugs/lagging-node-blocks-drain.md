# A full node in another region kept a drain from ending

**Found by** a model that followed the runbook for two full volumes, on real processes.

**Symptom.** All replicas had moved, and writes succeeded again. But `node drain --wait` waited "for the node to confirm that it has erased its
former replicas" until its timeout. `node remove` makes the same check.

**Cause.** A node counted as a holder while any live node's report listed it. The other full node refuses entries with contents, so it stayed behind,
never applied the committed release, and reported the holder forever.

**Fix.** `ClusterView.isHolder` ignores the list of a lagging node, as it does that of a stopped one. Every partition still needs a replica that is caught up, on a
node that does not list the holder.

**Tests.** `FullDiskCatalogTest.drainsRestoreWritesWithSeveralFullRegions` and `ClusterViewTest`. The first gives the logs as many spare blocks as real ones have.

**Cost.** None known. Until the lagging node catches up, `disk list` may still show the released disk.
