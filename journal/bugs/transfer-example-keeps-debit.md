# The transfer example kept the debit for a mistyped payee

**Found by** a model that followed the manual as a bank would.

**Symptom.** With the README's command, the payer stayed debited, each repeat exited with 2, and the relay settled no later transfer.

**Cause.** A refund needs a client of every jurisdiction, and the command had two of three. The relay ended at its first exception.

**Fix.** Without all clients, `runTransfer` checks the payee and declines before the debit. The relay continues after a failure that is not retryable.
The README names all jurisdictions. A relay with all clients refunds the earlier debits.

**Test.** `TransferIT.declinesMissingPayeeWithoutClientOfEveryJurisdiction` and `relayContinuesAfterTransferThatItCannotSettle`.
