# A disk that is restored during the bootstrap blocks the remaining partitions (open)

**Found by** the simulator: seed 339 at commit `66ef1ce2` with the change of `1f49d3b6`.

**Symptom.** A new jurisdiction had founded one of three partitions when one disk was restored to its empty state. The other two partitions were never founded,
and `region recover` found no replica of them.

**Cause.** A bootstrap needs each of the three nodes to confirm that its witnesses remember no lost state. Those of the restored node name its disk, which has
no state now. This was read from the trace.

**Fix.** None was tried, for lack of time. Ignoring the present disk in every case would let a bootstrap replace lost data if the other nodes' witnesses have lost theirs.

**Test.** None yet, apart from that seed. Seeds 1048 (a replaced disk) and 1678 (a restored one) of that build also end with unfounded partitions.
