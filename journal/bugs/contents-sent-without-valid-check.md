# Three senders reach a former jurisdiction after `done`

**Found by** a model that compared the manual with the known issues. Another reproduced each case.

**Status.** Open. Each test is expected to fail. The node refuses these requests, and stores nothing.

| Sender | Cause, and what a fix would need | Test |
|---|---|---|
| An HTTP caller | Its first bytes have the id and the key, before a node can answer. A probe before `100 Continue` would hold back only the value of a caller that waits for it, and was not built. | `SlowResponseErasureIT.httpCallerSendsNoValueAfterDone` |
| A paused client | A process can stop between its last check and the system call. `done` would have to wait for every client, and one dead client would block all moves. | `ResidenceLimitsTest.pausedClientSendsNoContentsAfterDone` |
| A client of the issuer, after a recovery has lost the id's creation | No disk knows the id, so it equals an unused one. Only a probe before every first request would help, which gives up the filter of non-residents; that was not tried. | `ResidenceLimitsTest.clientSendsNoContentsOfDepartedCustomerWhoseCreationIsLost` |
