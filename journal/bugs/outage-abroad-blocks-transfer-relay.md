# One unavailable jurisdiction stops the transfer example's relay between the others

**Found by** a model that tested the example.

**How it showed.** With two regions of `us` down, an interrupted transfer from `br` to `eu` stayed debited and unpaid.

**Cause.** `Clearing.relayOutboxes` threw a retryable error at once, and never reached the later outboxes.

**Fix.** It throws every failure after the other transfers. Once an outbox has timed out, that run skips the jurisdiction's other outboxes.
A first fix also skipped all payees with the issuer of one who had timed out. A model that tested it found that one emigrant then blocked the payees at home.
The command relays with a timeout of 5 s, so its own transfer does not wait for 30 s.

The same model saw that a transfer to its own clearing customer stays in the outbox for good. A clearing customer is now refused as payer or payee, before the debit.

**Test.** `TransferIT.relayContinuesAfterUnavailableJurisdiction` fails without the fix.

**Cost.** A run waits one timeout per unavailable jurisdiction, and one per open transfer to a payee there.
