# A large response was cut off after a half-close

**Found by** a model that tested the clients.

**Symptom.** After the caller's `shutdown(SHUT_WR)`, responses of 500 KB or more were truncated on 78 of 80 connections.

**Cause.** After the FIN the socket has no event of interest, so Netty 4.2.21 deletes it from epoll. Its registration stays in the state "added", so the wait for writability uses `EPOLL_CTL_MOD`, which fails with ENOENT. This was read from Netty's bytecode.

**Fix.** `HalfCloseIoHandler` replaces the empty mask with `EPOLLET`. Netty's [deletion](https://github.com/netty/netty/pull/16689) prevents endless hang-up events, which an edge-triggered mask does too.

**Test.** `HalfCloseTest.writesResponsesThatExceedTheSocketBuffer`. Once it passes without the handler, the handler can go.

**Cost.** None measured.
