# A move never finished against an appending writer

**Found by** a model that tested moves and erasures.

**Symptom.** A writer appended ascending keys at 2 MB/s, and the border carried 10 Mbit/s. The move stayed in `copying`.

**Cause.** A move throttles its writer only after the scan, and the scan ran to the current end of the keys, which
receded faster than it advanced.

**Fix.** `Export` tracks every changed key, also ahead of the scan, and the scan omits those. The existing throttling
then handles them as a delta. Catch-up uses the same class.

**Test.** `AppendingWriterTest`.

**Cost.** An export also keeps the keys that change ahead of its scan in memory.
