# `transaction check` fetched the customer ids of every jurisdiction

**Found by** a model that tested residency.

**Symptom.** Without `--region`, the nodes of all jurisdictions sent every resident's id to one machine.

**Cause.** It listed the customers with role `admin`, although it uses only digests. So did `region recover`.

**Fix.** Both set the new field `ListCustomers.omits_ids`.

**Test.** `RolesIT.digestListingOmitsIdsForAdmin`.

**Cost.** One optional field in the client protocol. Nodes of 0.4.0 ignore it until they are upgraded.
