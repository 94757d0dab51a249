# Half-closed HTTP connections exhaust a node's direct memory

**Found by** a model that tested the memory of HTTP callers.

**How it showed.** 1,200 connections each pipelined 1 MB of requests and shut down their output. The node's direct memory grew by 746 MiB to its limit, and other users' requests timed out.

**Cause.** Backpressure rested on auto-read, but after a FIN Netty's epoll channel reads to the end of the input regardless. `InputGate` held those bytes without a charge.

**Fix.** Once the gate holds more than 256 KiB, it charges its buffer to the port's budget, and resets the connection if that does not fit.
A first fix went by the buffer's capacity, which also grows in any fast upload. A model that tested it saw 118 of 1,095 uploads reset in place of a 429 (`InputGateTest`).
The Java client's port closes at a FIN, and so keeps nothing.

Reading that code showed a second bug: `Connection.resetChannel` did nothing without a TLS handler, so `health_port` never closed a connection for its limits. It now closes any channel.

**Tests.** `HttpConnectionTest.chargesPipelinedInputAndClosesBeyondBudget` and `closesConnectionWithoutTlsBeyondLimit` fail without their fixes.

**Cost.** A caller that pipelines more than the budget and half-closes loses its connection.
