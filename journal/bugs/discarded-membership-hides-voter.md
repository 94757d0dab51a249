# A discarded membership hid the incoming voter from a recovering replica

**Found by** a model that checked the safety of [another fix](discarded-membership-blocks-trust.md), by reading.

**Symptom.** In a Raft script, a replica with an empty disk regained its vote without the term of the incoming voter. Those two can
be a quorum of the next membership, so the replica may have forgotten a vote or a write that nobody else knows. No loss was reproduced.

**Cause.** Membership versions are not unique: a joint membership that was discarded has the version of a later one with another
target. The replica kept whichever it heard of first.

**Fix.** It needs the answers for every reported membership of the highest version.

**Test.** The Raft script `untrusted_voter_waits_for_incoming_voter`.

**Cost.** None.
