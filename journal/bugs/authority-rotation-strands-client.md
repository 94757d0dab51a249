# An authority rotation cut off running clients

**Found by** a model that tested access control and certificates.

**Symptom.** After `cert add-authority` and `cert renew`, a running client failed with `every replica of the customer is
unreachable` at its next reconnect, although its files were up to date.

**Cause.** The client read its files once.

**Fix.** `CredentialReloader` checks them every second, as a node does. It keeps the previous ones while the new ones
are invalid together.

**Test.** `ClientFaultTest.reconnectsAfterItsFilesAreRotatedToAnotherAuthority`.

**Cost.** One more thread per client.
