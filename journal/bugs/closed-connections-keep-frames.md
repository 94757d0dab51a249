# Closed connections keep their unfinished frames, and exhaust the heap

**Found by** two failed runs of `ClientLimitsIT.survivesUnfinishedFrames`, of which the second logged `OutOfMemoryError`.

**How it showed.** A node with a heap of 768 MiB ended while 200 connections had each announced a frame of 8 MiB.

**Cause.** Four frames fit the user's budget, and the others wait for admission. Netty's `ByteToMessageDecoder` decodes once more when its channel
closes, before the listener learns of the close. A closing connection was thus admitted if there was room, allocated its frame, and then released its charge, which made
room for the next. Its session kept the array until the next tick. When many connections closed between two ticks, their frames were all on the heap, uncharged.
The existing test met that only if a holder's eviction or close came just before the waiting connections' timeout.

**Fix.** `FrameDecoder` drops its frames when the channel closes, and decodes no further input. `HttpConnection` already drops its body at that point, and a session its waiting requests.

**Test.** `ClientLimitsIT.survivesSimultaneousResetsOfUnfinishedFrames` ended the node in its first run without the fix.

**Cost.** None.
