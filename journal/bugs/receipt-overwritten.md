# `--receipt` overwrote another receipt, and `receipt verify` called an erasure a move

**Found by** a model that followed the manual as a bank would.

**Symptom.** A second `--receipt receipt.json` replaced the first customer's. The text of `receipt verify` was the same for an erasure and a move.

**Cause.** The file was replaced without a check, and the text named no destination.

**Fix.** Only an empty file or the same move's receipt is replaced. Otherwise the error names the `move show` command that saves it. The text says "erasure", or names the destination.

**Test.** `ReceiptCommandTest.receiptOptionReplacesOnlyReceiptOfSameMove` and `namesDestinationOfMove`.
