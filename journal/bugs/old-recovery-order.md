# `region recover` of 0.2.0 never ended against newer nodes

**Found by** a model that tested the clients.

**Symptom.** The old command line printed "18 of 18 groups without a leader" until it was stopped.

**Cause.** Its order has no plans. The nodes stored the empty list, and restarted no partition.

**Fix.** An order says that it includes plans, and `RecoveryGuard` refuses one that does not, with both versions. The old command line does not print a refusal: it fails after about 30 s with "no answer from" every node. So the nodes log the reason.

**Removed in 0.4.0,** with its field and test: the check served only the command line of 0.2.0. Operators upgrade theirs with the nodes.
