# The copy of an earlier stay halves a transfer that ran abroad

**Found by** a model that tested the search for partial transactions.

**Symptom.** A customer moved abroad, paid somebody there and returned. After a recovery from older disks, it was served without the debit, and nothing was listed.

**Cause.** The recovery serves the copy of the earlier stay. The only surviving link is at the payee abroad, whom the search never visits.

**Fix.** The source of a move records whether the customer leaves without a link of that stay (`Move.has_no_links`), and its inventory has the time of such a departure.
The recovery quarantines an earlier stay as `unproven_copy` if another jurisdiction has a higher version, unless every later departure from there proves that it had no link, at most 20 hours after the copy.

**Failed attempt.** The version alone also rises without a write, so it quarantined customers who had lost nothing. Three tests of concurrent recoveries showed that.

**Test.** `TransactionSearchTest.servesNoHalfTransferFromCopyOfEarlierStay`.

**Cost.** A lookup and a scan of one record at each cutover, which were not timed. The field needs level 2; after an earlier move, the version alone decides. The counterpart abroad stays served.
