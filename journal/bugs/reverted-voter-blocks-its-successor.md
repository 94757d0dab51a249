# A voter of a reverted replica move blocks the next move to its node

**Found by** the simulator: seeds 15901 and 24121 at commit `eae34b58`.

**Symptom.** A replica move, the drains behind it and a customer's aborted move never finished.

**Cause.** The map reverted the move of replica 6, but one of the three groups made it a voter all the same. The next map listed the same node
as replica 23. The node cannot open 23 while 6 votes, and the group accepted only the region's newest replica, 23, as the successor of 6.

**Fix.** `Members.isSuccessor` ignores listed replicas on the voter's own node. The vote returns to the region's older replica,
6 leaves, and 23 opens.

**Test.** The Raft script `voter_is_replaced_before_its_node_opens_another_replica.txt`.

**Cost.** One more change of membership in this case.
