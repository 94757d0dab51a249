# `cert revoke` of the caller's own user reported `outcome_unknown`

**Found by** `RevokedStatusIT`, on a busy machine.

**Cause.** A race, not a regression. Every node polls the catalog once per second and passes a new map on at once. If the executing node learned of the
revocation before it had written the response, it closed the caller's connection. The command's next attempt was refused as revoked.

**Fix.** A revocation lets a running admin request finish, and closes the connection after its response. Every other request still loses its connection
at once, since its response may have contents.

**Test.** `RevocationTest.answersAnAdminRequestWhoseCallerIsRevokedDuringItsExecution` widens the window to 5 s.

**Cost.** None.
