# An export of several customers has half of a transfer (open)

**Found by** a model that read the manual.

**Symptom.** A transfer between the reads of its two parties is in the file for one of them.

**Cause.** Each customer is read at another time, and the store keeps no old versions.

**Not fixed.** Reading the counterparts again does not end under load, since each new read brings new transfers. Locking all customers would hold writes back, which an export promises not to do.
A cut needs the feed, which is optional, and `backup export` already reads one. Only reasoning supports this.

**Test.** `ConcurrentExportIT.exportsBothPartsOfTransferOrNeither`, expected to fail.
