# Missing evidence

## The problem

Seven known issues of 0.5.0 had one cause. A decision, a link and an idempotency key are ordinary records, and three operations remove records
wholesale: the restore of a damaged customer, an erasure, and a recovery. Whoever later found no record concluded that the write had never happened.
So an inquiry aborted a committed part, a retry paid again, and the repeat of an undone payment reported success. Each issue had a failing test.

Release 0.5.0 had patched one case with a time in a record, the link horizon. That record shared the fate of the others: it expired after 24 hours, was
lost in the next damage, and left with the customer.

## The design

The times are in the header's placement (`MissingEvidence`), which outlasts damage, restores, departures and erasures. One class, `EvidenceHorizons`, writes
and compares them. A customer who has lost nothing has no such field, so a plain write pays one presence check.

| Evidence | Horizon | Why this unit |
|---|---|---|
| Decision | Commit time | An inquiry has the prepare time of its part. |
| Link | Decision time | A search has a start time, so an older loss does not concern it. |
| Key, marker | Watermark at which the lost ones expire | A caller's key has no time, and the watermark travels with the customer. |
| Request id | Highest stored timestamp | Later ids are known to be new. |
| Restore history | Watermark at which the keys before it expire | The history leaves with the customer, but the key of a transaction stays with another one. |

A further kind of evidence, such as a marker that expires before its writer stops retrying, is one more field and one pair of methods.

## Options

**Lost keys.**

| Option | Result |
|---|---|
| Keep every readable key in all cases | An interrupted command has the only copy of the keys above 8 MiB, and an unreadable key is gone anyway. It narrows the bug, and cannot end it. |
| Quarantine the whole customer | Also refuses reads, replays and incoming payments, none of which can repeat a write. It needs a background job to end at the expiry. |
| Answer unknown keys with `outcome_unknown` | Tells the caller to check the records for each new payment, and leaves it no way to make one. |
| **Refuse only transactions with an unknown key** | Chosen. The refusal ends by comparison with the watermark, or by `customer release`. |

A restore from a backup refuses no key: its records and keys are one state, so the write of a lost key is undone too.

**Decisions behind many results.** The salvage descended from the highest key, and spent its 8 MiB on stored results. It now takes an end key, and skips the blocks
above it without reading them. That change alone fixes `restoreKeepsReadableDecisionBehindManyResults`. An erasure salvages links the same way.

**Repeats.** A replay asked the other parts only if the first part did not write. It now asks every writing part. That costs one request per such part on a repeat,
and a repeat now gets `outcome_unknown` while such a part's partition is down. The alternative was to report success for a credit that a restore had dropped.

The test of a repeat whose parties had left for different jurisdictions demanded a hint. No hint is legal: an HTTP caller would send every part to a
jurisdiction in which one customer does not reside. The answer is `outcome_unknown`, and only while the departed key can be unexpired.

## What has no fix yet

If an erasure has dropped a link of the searched time, and the recovery has lost the other part, nothing names the customer of that part. The search now fails
with the erased party as unchecked, but the other customer is served. None of these options was built:

| Option | Why not |
|---|---|
| Scan all links in slices | A tombstone has 2 KiB for them, since an erasure must fit a full disk. It would help only a busy customer with under 50 counterparts. |
| Quarantine everyone who could be that customer | That is every customer without a later write, in each partition that has lost writes. |
| Let an erasure wait until its links are 20 hours old | It delays a legal deadline for a case that needs a recovery from disks of different ages, or an erasure in the last minute. |
| Copy the links to a record set without contents | Complete, but an erasure would need disk space and time in proportion to the customer's traffic. |

A restore abroad, after a writer has left, is invisible to a repeat in the former jurisdiction, which reports the original commit.
An export has no horizons. An independent test showed that a retry paid twice after an export and import, so `export` now rejects a customer who refuses unknown keys.
`backup export` does not, since it is the way to get records back for a restore.

## The check

`EvidenceChecker` follows the applied changes. At each change that clears a customer, every unexpired decision, link and key must be kept or lie below its horizon.
It also watches the readers: no inquiry aborts a dropped decision, and no dropped key runs again.

Its first version passed everything, including four planted bugs. It read the placement from the encoded change, which omits an unchanged one, so it took every
customer for absent. The planted bugs are why that was noticed.

Two exemptions of `QuarantineChecker` became narrower with it. Any logged erasure had excused every later `unproven_copy` of its customer. Now only a recovery that
has really deferred one does, until the release. Any transaction had excused a `partial_transaction` abroad. Now a search must have ordered it, for a link of that customer.

A combined seed also showed a purge that stayed `erasing`. It had committed during a recovery's search, which then quarantined the customer, and an agent takes no snapshot of such a
customer. The wait is right, because that history may be the operator's only way to correct the records. The liveness check allowed it for tracked moves, but not in headers.

## One entry point for stored results

`ResultStore` replaced five classes that the executors called in a fixed order. The counters of 45 simulator seeds were identical before and after that step.
