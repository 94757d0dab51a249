# A hold's name in a log after `done` was a false match

**Found by** a model that ran a mixed load on real processes, with a byte search of its own.

**Symptom.** In one run, the name of a legal hold seemed to be in a log 100 s after its customer's move was `done`. The files were not kept.

**Cause.** That search's markers had varying lengths and ended in one `~`. A log sector starts with a header, whose first byte is `~` once in 256 times. So a
marker that a sector cuts can look like a shorter one. Another model recorded the offsets in a run with 3,787 holds, and got the same report twice. Both matches ended
one byte into a sector, and neither name was ever a hold. None of 14,179 matches inside payloads, in two runs, was in a forbidden place. That reproduces the report, not the original match.

**Fix.** None in the product. The project's own searches do not have this flaw:

| Search | Why a header completes no marker |
|---|---|
| `MarkerScanner`, `MarkerReader` | They remove the sector headers. Their markers have a fixed length, and end in a suffix or in check digits. |
| The simulator's `Markers` | The index and the write number are repeated, so at least four bytes of a header would have to match. |
| `grep` in integration tests | It looks for one known text, such as a UUID, of which no other text has a long prefix. |

The last two read raw bytes, so they can miss an occurrence that a header cuts.

**Test.** `MarkerScannerTest.ignoresMarkerCutByHeaderThatStartsWithDigits`.
