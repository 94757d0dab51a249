# A second `backup restore` loses or undoes the key of a payment that it keeps

**Found by** a model that tested the [fix of restored keys](restore-of-lost-write-omits-its-key.md).

**Symptom.** After damage to a key or a recovery, the operator restored a customer twice. The balance had the payment, and its retry paid again or got `write_undone`.

**Cause.** The command sent the backup's results only if the customer was unreadable, or a recovery followed the selected state. A first restore ends both conditions, and can leave a key
missing, or stored with its own version, which the second one undoes.

**Fix.** The agent also reports whether a restore follows the selected state, and the command then sends the results too. Sending them always was rejected: a busy customer's
restore would take several parts, between which it is refused. A restored result now has `has_own_version`. Without it, a read of the backup up to a minute
before that restore took it for an undecided result of 0.4.0, and the key got `outcome_unknown`.

**Cost.** Such a restore reads the customer twice, and can take more parts. An agent of 0.4.0 does not report it.

**Test.** `BackupSeedIT.requireKeyOfRestoredPayment`.
