# Certificates that should be invalid were accepted

**Found by** models that tested certificates and changes of nodes on real processes.

**Symptom.** After a recovery from copies that predate a node, its certificate had operator access over HTTP although it had
been removed. The certificates of a replaced region worked again when a later region took its name, and `region replace` with
the same name invalidated none. A user named like a node, or with a space in its name, could not be revoked. A certificate
outlived its expired authority.

**Cause.** The HTTP port refused only nodes that the map lists as removed. The map kept no former names of regions. The
revocation accepted fewer names than the handshake. TLS does not check the validity of a trust anchor.

**Fix.** Every port refuses a node that the map does not list, except for the exchange of maps, by which a new node
introduces itself. A recovery turns the removed nodes that only another jurisdiction knows into revocations, which close that
exchange too. The map keeps the former names of regions, and `region replace` needs a new one. Comparing the time of issue
instead was rejected, because certificates are backdated by a day and `cert renew` resets it. Every name that a node accepts
can be revoked. The handshake checks the authority's expiry.

**Cost.** `topology.json` has format version 2, and version 1 still opens. The names of regions that 0.2.0 replaced are
unknown.

**Tests.** `RevocationTest.refusesANodeThatTheMapDoesNotList` and `revokesAUserWithAnyNameButNotTheNodeOfThatName`,
`MapOffersTest.revokesRemovedNodeThatOnlyForeignMapLists`,
`MapEditsTest.neverReusesTheNameOfARegion`, `ConnectionTest.refusesAValidCertificateOfAnExpiredAuthority`.
