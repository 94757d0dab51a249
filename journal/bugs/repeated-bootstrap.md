# `--bootstrap` founded a jurisdiction a second time

**Found by** a model that tested the operator's tools.

**Symptom.** With a read-only configuration directory and `--bootstrap` left in the command line, three nodes that started without
their volumes served an empty jurisdiction. A customer who had moved away was created again, and had two homes.

**Cause.** The marker of the first start was the only memory of it, and could not be deleted.

**Fix.** A witness that remembers another disk of a node calls a disk of a new cluster
stale, so the node behaves like any empty one. A late answer stops it too. Witnesses no longer remember a disk that never had
state, so a jurisdiction that never formed can start again, and empty disks cannot displace the record of the real one.

Refusing the option beside a used directory was rejected: it stops upgraded nodes that keep it, and misses a marker that is
deployed again.

That left a gap: if no witness answered within 2.5 s, the empty jurisdiction served until one did. Nothing local tells that start
from a real first one, so no timeout is safe. A node now creates a partition only after all its witnesses have answered. One answer
would not do, since that jurisdiction can have lost its volumes too. The other two nodes adopt the partition as before.

A model that tested this showed that the witnesses of one node sufficed, even on empty disks, while the only one that remembered was
down. Now the witnesses of all three nodes must answer, and none may name a disk.
That first included the node's present disk, which they name once its first partition is founded, so the other partitions could stay empty for ever.
Four seeds of `SimulationTest` showed it. The present disk is now ignored while it has state.

Three more seeds then hung: a disk was replaced between the founding of two partitions, and its witnesses named the former one.
A disk that had founded one partition then founded the others without its peers' confirmation. Both exceptions were
[unsafe](bootstrap-beside-lost-state.md), and the second was [not sufficient](restored-disk-blocks-unfinished-bootstrap.md).

**Limit.** If every jurisdiction has lost its volumes, or there is only one, nothing is left that remembers the first start. The files
and messages are then those of a new cluster, so no fix is possible.

**Tests.** In `BootstrapTest`: `repeatedBootstrapOfAllRegionsCreatesNoPartition`, `repeatedBootstrapWithoutWitnessesCreatesNoPartition`,
`repeatedBootstrapWaitsForTheOnlyWitnessWithItsDisk`, `newJurisdictionFormsOnceItsWitnessesAnswer` and `jurisdictionThatNeverFormedCanBootstrapOnOtherDisks`.

**Cost.** New fields in disk reports and bootstrap replies. A jurisdiction of a new cluster no longer serves before the others have started.
