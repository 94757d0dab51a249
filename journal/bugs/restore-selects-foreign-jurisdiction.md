# `backup restore` fetched another jurisdiction's records

**Found by** a model that tested residency.

**Symptom.** With `eu:ada` first and 15 customers of `us`, and without `--region`, the command read the backup and the records of those 15.

**Cause.** A confined `Router` keeps the first jurisdiction that it uses, and 16 previews ran concurrently.

**Fix.** The command selects the first customer's issuer before it starts them. `import` and `export` already select on the calling thread, and
no other command with contents is concurrent.

**Test.** `BackupAccessIT.restoreStaysInTheJurisdictionOfItsFirstCustomer`.
