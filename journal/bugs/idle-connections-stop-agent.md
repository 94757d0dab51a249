# Idle connections stopped a backup agent

**Found by** a model that tested the clients' ports.

**Symptom.** With 2,100 idle connections, also without TLS, the agent halted with `Too many open files`. Moves and erasures then wait.

**Cause.** Its port had no limits, and answered pipelined requests without bound.

**Fix.** The port uses the nodes' `PortLimits`, and resets a connection that sends a request before the previous response is written.

**Test.** `BackupAccessIT.agentClosesConnectionsBeyondItsLimit`.
