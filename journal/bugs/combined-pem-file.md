# A PEM file with certificate and key was refused

**Found by** a model that tested the released version.

**Symptom.** Clients and nodes reported that they could not read a certificate from the file.

**Cause.** The JDK's parser takes every PEM block for a certificate.

**Fix.** `Credentials.readCertificates` omits key blocks, and `PemFiles` uses it. `cert renew` would have overwritten
such a file and lost the key, so it now keeps the key and the permissions.

**Test.** `ClientFaultTest.acceptsOneFileWithCertificateAndKey` and `PemFilesTest`.
