# The copy of an earlier stay halves a transfer that ran abroad

**Found by** a model that tested the search for partial transactions.

**Symptom.** A customer moved abroad, paid somebody there and returned. After a recovery from older disks, it was served without the debit, and nothing was listed.

**Cause.** The recovery serves the copy of the earlier stay. The only surviving link is at the payee abroad, whom the search never visits.

**Open.** `TransactionSearchTest.servesNoHalfTransferFromCopyOfEarlierStay` is expected to fail.

**Failed attempt.** The source of the return reported the customer's version at that move, and a copy with a lower one was quarantined. A version also rises without a write,
so that quarantined a customer who had lost nothing, and two tests of `ConcurrentRecoveryOrderTest` failed.

**Not tried.** A move could record the decision time of the customer's newest link, for a comparison with the copy's commit time.
