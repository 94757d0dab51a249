# A damaged customer could not be erased during a move or under a hold

A model that followed leads in the code found it.

For a customer who was damaged on every replica, the erasure was refused because of its move or hold. The abort and the removal of the hold were refused
because of the damage.

Such a customer now accepts an abort, and the listing and removal of its holds. Their names are a record, so they appear as one hold named `recovered`. The
aborted move ends after the erasure or a restore.

`DamageRepairTest` shows it in `abortsMoveOfCustomerWhoIsDamagedEverywhereAndErasesIt` and `removesHoldOfCustomerWhoIsDamagedEverywhereAndErasesIt`.
