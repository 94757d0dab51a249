# The advice of a partial restore rolled back other customers

**Found by** a model that followed up suspected faults.

**Symptom.** A bad line after the first 32 MiB of an export stopped `customer restore` halfway, with the advice to run `import`. That reset an intact customer's balance from 900 to 100.

**Cause.** The file was validated window by window, between writes, and the advice did not say which lines to import.

**Fix.** A regular file is validated whole before the first write. A pipe is not, because a spool file would be one more copy of the contents. Every failure now states its outcome: nothing was changed, the restore may have taken effect, or it is incomplete. The last two name the first of the customer's lines that is missing, and warn against importing the whole export.

**Test.** `CustomerRestorerTest`.

**Cost.** The file is read twice.
