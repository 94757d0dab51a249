# An export of several customers has half of a transfer

**Found by** a model that read the manual.

**Symptom.** A transfer between the reads of its two parties is in the file for one of them.

**Cause.** Each customer is read at another time, and the store keeps no old versions.

**Fix.** See [Exporting one state of many customers](../export-cut.md). The bug was open in 0.5.0, for these reasons. Reading the counterparts again does not end under load, since each new read brings new transfers. Locking all customers would hold writes back, which an export promises not to do.
A cut needs the feed, which is optional, and `backup export` already reads one.

**Attempt.** A script tried the repeated read on real nodes: it read the balances of 100 customers in rounds of about 50 ms, and accepted a round that equalled its predecessor. Each load ran once, for 12 s, on four cores.

| Transfers/s | Rounds | With a wrong sum | Equal to the predecessor |
|---|---|---|---|
| 22 | 246 | 82 | 26 |
| 81 | 208 | 205 | 0 |

So at 81 transfers/s it found no cut, and a larger export has longer rounds. It would turn exports that succeed today into failures, and was not built into the command. Without locks, a cut needs the values that
writes have replaced since its time, for every customer that is not read yet. Only the feed keeps those.

**Test.** `ExportCutIT`.
