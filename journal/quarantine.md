# Quarantine

## Problem

`region recover` decided every combination of restored histories itself, and each wrong guess erased or served a customer. Tests showed that it
erased a new customer for the erasure of an earlier one. The manual admitted two more guesses: it erased restored records whose id had been created
again, and served a customer in the jurisdiction that it had left. More rules could not help, because the stored states of the opposite cases are equal.

## Decision

`CustomerResolver` still chooses one home. `RestoredCopy` separately asks for a proof before records are erased or served, and otherwise the header gets
a mark. The mark takes no part in choosing the home, so removing it cannot create a second one.

| Question | Options | Choice |
|---|---|---|
| One reason or a set | With one, the release of an ambiguous erasure would also serve a gap. | A set. |
| Migrate `has_gap` and `lost` | Replicas derive `has_gap` while they apply old entries, so a migration could give them different headers. | They stay as the stored form of two reasons. |
| Residence of a duplicate | As a resident, it would need an exception in every rule on locations, and in probes. | Absent with a hint, at its old generation. Only staging, aborts and purges have an exception. |
| Erase a duplicate with `customer erase` | That command follows hints, so it would erase the live customer. | Its own command. |
| Release a gap | Replicas can have lost different changes. | Only a restore ends it. |
| Put damage into the header | After another change, the last intact replica can be too old to repair the others. | It stays a mark of each store, and joins the count, the list and the refusal. |

## Wrong guesses

**"An erasure is proven if the customer was created before every recovery."** The first version read the version of the id's record, and passed all
scripted tests. `ForkedHistoryScenario` broke it in 3 of its first 60 seeds: the erasure can be that of a *later* customer with the id. A notice now has the
incarnation of the erased version, and only an equal one is proof. 160 seeds then showed no loss. This also made two rules unnecessary: reading
the id's record, and dropping notices that looked superseded. It repeats more erasures too: those of customers who were created after a recovery.

**"An erasure without an incarnation precedes the first recovery."** A receipt or a notice of release 0.3.0 can belong to a customer who was created
after one, and both erased an earlier customer's records in `QuarantineRecoveryTest`. Accepting them only in recovery number 1 would quarantine every erased
customer when jurisdictions are first restored together, since their numbers can differ. So that rule serves only the notices, and the operator's files
have a better proof: an attempt below 1,000,000 was never raised. A raised attempt includes the time of its recovery, and proves no number.

**"A release only removes the mark."** Another jurisdiction can keep the tombstone of the id. It answered `customer_not_found` and refused the chunks of
every move (1 of 160 seeds). Replacing the tombstone would need a message that undoes an erasure. Refusing only if a tombstone exists is not decidable during
concurrent recoveries, and an issuer that has only the notice denies the customer too. So `ambiguous_erasure` ends only by an erasure, and the records can
continue under another id. That costs their idempotency keys. A restored tombstone now also yields to a `lost` home, which an operator can restore.

**"A duplicate is another customer, so no receipt concerns it."** It can be the same customer's earlier stay, and `done` promises that no old copy remains.
Asking every recovered jurisdiction would make all later erasures depend on it. Instead, the recovery has the home store the duplicate's jurisdiction before it
marks the records, and only that customer's moves send retirement queries. The duplicate is erased as an aborted inbound move, so the reply waits for a node that is down.

**"The random simulation reaches the quarantine."** Its operator decided 2 residents in 600 seeds with 201 disasters. It loses each jurisdiction at most
once, and a fork needs two losses. It still finds needless quarantines.

**"Only a fork leaves a copy unproven."** The checker claimed that, and an existing script disproved it: a destination that keeps only a later write has no
trace of the arrival.

**"The quarantine replaces most rules of the resolver."** It replaced the per-process lists and the dropping of notices. The other rules choose
a home or finish a move, which an operator cannot do. Replacing ownership claims by a duplicate and a restore was rejected by reasoning: an export has no
idempotency keys, and an unfinished move cannot get its receipt while its source keeps records.
