# One unreadable footer block counted as a lost disk

**Found by** a model that tested the disks.

**Symptom.** With one unreadable 4 KiB block in a large footer and a cold page cache, a node distrusted its disk.

**Cause.** The page cache fails every page of a folio that has a bad block, and the block-by-block fallback read through
it too. The apparent damage exceeded what the parity restores.

**Fix.** `SalvageReader` reads a block from the device before it gives the block up.

**Test.** `SalvageReaderTest`.
