# One leaked node key could make a valid receipt

**Found by** a model that tested the operator's tools.

**Symptom.** The key of a removed node signed a receipt with three invented retired disks. It verified, and `region recover
--receipts` erased its customer.

**Cause.** `Receipts.verifyHolders` counted each retired node as a region, and required no statement.

**Fix.** A receipt needs statements from two regions. A move finishes only while a quorum runs, and each running holder
signs, which the simulator now checks for every receipt. Requiring one statement would not help, since the key can sign its
own. Refusing removed signers would invalidate their older receipts, and the signed time cannot tell those apart.

**Test.** `ReceiptsTest.rejectsAReceiptThatOneKeyCanProduce`.

**Cost.** No format changed. Leaked keys of nodes in two regions can still make a receipt.
