# A proxy that trims headers merges two unquoted keys (open)

**Found by** a model that tested generated clients.

**Symptom.** The keys `pay-1` and `pay-1 ` pass a proxy, and the second payment gets the result of the first. A node itself refuses the second key.

**Cause.** The proxy removes the whitespace around a field's value.

**No fix is possible** in a node: it receives the same bytes as for a retry. Refusing all unquoted keys would break the programs that follow the manual of 0.4.0.

**Test.** `ProxiedKeyIT`, expected to fail, has a proxy on the JDK's HTTP server.
