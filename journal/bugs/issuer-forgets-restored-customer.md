# The issuer created the id of a customer that a later recovery had restored

**Found by** a model that tested recoveries on real processes.

**Symptom.** A customer was created in eu and moved to us. Both were recovered from copies older than the creation, and us again from a copy that had
the customer. eu created the id again, and both accepted writes (6 of 6 customers, also with the home in br).

If the restored copy had the customer's erasure, eu accepted the id too. A later recovery of eu from complete copies then erased the new customer (6 of 6).

**Cause.** Only its own recovery gave the issuer a tombstone, and no disk showed the customer at that time. A later recovery abroad told it nothing.

**Fix.** An inventory reply names the queried digests without a header. The leader sends an `IdReservation` to each such recovered jurisdiction, unless some
header proves where the customer was created, and resolves the customer only after a later page shows a header. The group that would create the
customer commits the reservation, so either a creation is refused, or the next page shows it. A new customer has the higher attempt and wins, as before. The
preview now says that this erases the restored records.

The query also names erasure notices. If another jurisdiction serves the id, the recovery drops the restored erasure or notice, and lists it in `unrepeated_erasures`.

| Rejected | Why |
|---|---|
| Reserve after the customer is kept | By reasoning: a creation in between has the lower attempt, and both serve. |
| Reserve only in the issuer | By reasoning: a lost or erased customer has no record of its id. |
| Give the hint attempt 0, or that of the newest location | By reasoning: it ties with real locations, and two recoveries can break a tie differently. It has attempt -1. |
| Also reserve without a local header | A search with random orders of copies and recoveries found that two such jurisdictions wait for each other (`jurisdictionsWithoutHeaderDoNotWaitForEachOther`). |
| Never replace a header | The same search: a restored erasure notice reserves the id without a hint, and the issuer then answered `customer_not_found` for a customer that a later recovery restored (`reservationForErasureNoticeGetsHintOfLaterHome`). |

**Tests.** `ForgottenCreationRecoveryTest`. Eight of its cases failed before the fix. `BorderRulesTest` lists the new fields, which only repeat digests of the query.

**Cost.** One border message and two fields. A recovered third jurisdiction can get a header for such a customer. After a recovery abroad, a page covers at
most 512 moved or erased customers with the default settings, and concurrent recoveries wait for each other more often.

**Left open.** If the new customer's home is recovered at the same time as the copy with the old erasure, it repeats that erasure
(`newCustomerWithSameIdSurvivesConcurrentRecoveryOfErasure`). The preview says so. The rule above cannot cover a home that is reconciling: its header equals that of
a customer who was erased in the lost time. Stored notices have no attempt, and no header says which creation it belongs to. For the same reason, the old
customer's restored records count as an earlier stay of a new one that has moved there and is lost. The [quarantine](../quarantine.md) later closed both.
