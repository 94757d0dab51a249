# `backup restore` of one party halved a transfer

**Found by** a model that tested the disclosed limits. The restore of a payee showed one undone write, and left the payer's debit. The repeat of the transfer reported success.
The same happened to the key of a first customer who only read, and was not named.

**Cause.** The preview counted the later writes, and the backup did not know their other customers.

**Fix.** The preview fails and names those customers, also for a part that the restore would bring back. See [the design](../links-in-backups.md).

**Cost.** A script that restores one party on purpose needs `--accept-partial-transactions`.

**Tests.** `LostHistoryIT.restoreOfOnePartyNamesTheOther` failed before. `RestoreConsistencyTest` covers readers, earlier restores, a seed, and histories without links.
