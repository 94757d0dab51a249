# A seed drops an audited hold that precedes the backup's newest header

**Found by** a model that reviewed the fix for [holds from a quarantine](seed-drops-hold-of-quarantined-customer.md).

**Symptom.** A customer had one hold and got a second one, which the audit log had. After a seed and a recovery it had only the first.
It happened between a release from quarantine and the agent's next snapshot, and without any quarantine if the agent had read only a part of the customer's changes.

**Cause.** Each page of the feed has the present header. The seed took it with an older list, and the recovery adds no audited hold that precedes the header.

**Fix.** The agent sets `may_lack_holds` if the customer has no open chain, or its header follows the saved position. The seed then adds the hold `recovered`, and its checksum covers the flag.

**Cost.** One optional field of an answer. A customer with holds who changed in the last seconds before the loss gets `recovered` even if no hold was lost. An agent of release 0.4.0 omits the field.

**Test.** The two `keeps` tests of `SeedHoldTest` failed before.
