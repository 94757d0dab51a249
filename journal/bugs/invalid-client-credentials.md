# Errors hid an expired certificate and a wrong key

**Found by** a model that tested the released version.

**Symptom.** A client whose certificate had expired reported that every replica was unreachable. With the key of another
certificate, `build` failed with a retryable error.

**Cause.** The client never checked its own credentials, and saw only failed handshakes.

**Fix.** `build` refuses both as `invalid_argument`. In a running client the error stays `unavailable`, because a
renewed file ends it, and names the expiry.

**Test.** `ClientFaultTest.refusesAKeyOfAnotherCertificate`, `refusesAnExpiredCertificate` and
`namesTheExpiryOfARunningClientsCertificate`.

**Cost.** One signature and its verification at each start.
