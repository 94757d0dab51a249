# A move never finished against an appending writer

**Found by** a model that tested moves and erasures.

**Symptom.** A writer appended ascending keys at 2 MB/s, and the border carried 10 Mbit/s. The move stayed in `copying`.

**Cause.** A move throttles its writer only after the scan, and the scan ran to the current end of the keys, which
receded faster than it advanced.

**Fix.** `Export` tracks every changed key, also ahead of the scan, and the scan omits those. The existing throttling
then handles them as a delta. Catch-up uses the same class.

**Test.** `AppendingWriterTest`.

**Memory.** The keys that changed during the scan then had no bound. They may now take a sixteenth of the checkpoint size. From half of that on, every second batch sends
changed keys, and at the limit the customer's writes are `overloaded`. A full stream whose destination is silent for 10 s restarts, which frees them.
`boundsMemoryOfKeysThatAreWrittenDuringScan` shows it.

**Cost.** A writer that outpaces the border gets half of its bandwidth during the scan.

A model that tested the bound found that it refused a fast writer for 5 to 6 s of every 10 while the destination was down. A full stream that has had no reply now restarts after 2 s.
`acceptsNewKeysWhileDestinationIsUnreachable` fails without that. If the destination fails during a stream, the writer can still be refused once, for up to 10 s.
