# A node never adopted a certificate that was installed too early

**Found by** a model that examined leads from reading the code.

**Symptom.** A certificate that was installed before its validity began stayed rejected, so the old one would have expired in
use.

**Cause.** The node loaded its files only when their contents changed.

**Fix.** It tries rejected files again every second, as the client does, and logs the error once per change.

**Tests.** `NodeCertificatesTest.adoptsARejectedCertificateOnceItIsValid`.

**Cost.** None.
