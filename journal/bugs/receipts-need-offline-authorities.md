# Receipts could not be verified while `authorities` was offline

**Found by** a model that tested the operator's tools.

**Symptom.** `region recover --receipts` and `receipt verify --dir` failed with `NoSuchFileException`. With `--endpoints`, no
`--ca` file covered the receipts of two jurisdictions.

**Cause.** The commands read certificates and the cluster's secret only from `authorities`. The verification required every
given authority to be the source's.

**Fix.** They also read each region's `ca.pem` and a node's copy of the secret, which existing directories have. `cert
drop-authorities` leaves all authorities in a file beside `cluster.json`. The verification selects the source's authorities.

**Test.** `ReceiptCommandTest.verifiesWithDirectoryWhoseAuthoritiesAreOffline` and
`verifiesReceiptOfDroppedAuthorityWhileAuthoritiesAreOffline`; `ReceiptsTest.usesOnlyTheAuthoritiesOfTheSource`.

**Cost.** A directory in which 0.2.0 dropped an authority needs that file copied once.
