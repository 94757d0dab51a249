# A stall of 1.5 s restarted the copy of a large customer

**Found by** a model that read the code.

**Symptom.** In the simulator, a cut of 4 s made a replica receive 2.1 MB for a customer of 1.4 MB. With regular stalls, a long copy could never end.

**Cause.** The receiver discarded its open import after 1.5 s without a chunk, and the sender its stream after 3 s.

**Fix.** The receiver waits for half of the time that the import has taken, from 1.5 to 10 s, and the sender for 10 s. The short timeout had also
removed an erased customer's queued chunks, so a new generation now ends the receiver's stream as it does the sender's.

**Test.** `CatchUpStreamTest.copyContinuesAfterItsLinksHaveStalled`.

**Cost.** If the sender has died, the copy starts from the other replica up to 10 s later. A longer stall still restarts it.

## An appending writer

The same reading suspected that a copy never ends against a writer that appends. It does end while the copy is faster than the writer,
since the scan omits changed keys and sends each of them once. A replica with a slower link could not follow the log either.
`CatchUpStreamTest.catchUpEndsWhileAWriterAppends` has a writer at about half of the link's rate.
