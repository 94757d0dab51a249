# An export omitted a customer's pin

**Found by** a model that tested the command line.

**Symptom.** After `export` and `import`, a pinned customer's home followed its traffic again.

**Cause.** The lines had no field for the pin.

**Fix.** `export` writes a line with `"pinned": true` before a pinned customer's records, and `import` applies it.

**Test.** `ImportExportIT.importRestoresExportedPin`.

**Cost.** One locate per exported customer. Version 0.2.0 rejects the new line.
