# Clients of 0.2.0 could not read the map after a region replacement

**Found by** a model that examined leads from reading the code.

**Symptom.** Once any jurisdiction had replaced a region, every client received a topology with `former_names`. A client of
0.2.0 refuses unknown fields.

**Cause.** The field was added to the map, which nodes send to clients unchanged.

**Fix.** A node sends it only to a client that asks. Omitting it for all was rejected: `import` resolves homes by it, and
`region recover` installs the map that its client has received. A model that tested the fix found the same field in the results of
`/v1/admin`, so the old `region replace` and `cert revoke` took effect and then failed. A header now asks for it there.

**Tests.** `FormerRegionNamesTest`.

**Removed in 0.4.0.** The field `accepts_former_names` of `Hello` and `TopologyQuery`, and the header `Domicile-Accept-Former-Names`,
served only clients of 0.2.0. Nodes now always send the names, which clients of 0.3.0 read.
