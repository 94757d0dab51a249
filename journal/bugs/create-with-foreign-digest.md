# An application gave a foreign customer a second home

**Found by** a model that tested roles and certificates on real processes.

**Symptom.** A hand-written client sent `create_customer` to eu with the id `eu:other` and the digest of `us:ada`. Both
jurisdictions then accepted writes of `us:ada`.

**Cause.** The shard decides by the id whether it is the issuer, and stores the customer under the digest. Only the Java
client related the two.

**Fix.** The receiving node recomputes the digest of a creation and of a restore, and compares the issuer. The check is in
the server, because `core` has no cluster secret.

**Cost.** One HMAC per creation on the shard's thread.

**Tests.** `CommandValidationTest.refusesACustomerIdWithAnotherDigestOrIssuer`.
