# A recovery listed a customer as lost whom a concurrent one served

**Found by** a model that read the code of recovery. It was reproduced in the simulator.

**Symptom.** us and eu were recovered together. us reported that a customer's records were gone and that it could only be erased. eu then claimed and
served it. An operator who followed the report would have erased the restored records.

**Cause.** A leader reported a loss when it wrote the mark, which is what a claim waits for.

**Fix.** If another recovery has not reached the customer, the leader defers the report. After its last page it waits until every other
recovery has passed those customers, and reports the ones that are still lost. It grants claims meanwhile, and the others wait only for its cursor, so they cannot deadlock.

Omitting the report whenever another jurisdiction shows a copy was rejected by reasoning: an issuer from before the first move shows none.

**Tests.** `EarlierStayRecoveryTest.customerThatSlowerRecoveryClaimsIsNotListedAsLost`, and its control `customerThatSlowerRecoveryDoesNotClaimIsListedAsLost`.

**Cost.** A group with such a customer serves only when the slower recovery has reached it, and keeps the digests in memory until then.
