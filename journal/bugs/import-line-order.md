# Import ignored the order of lines with different homes

**Found by** a model that tested the operator's tools.

**Symptom.** A valid line was neither written nor reported if a later line for its key had a misspelled `home`. Of 500 customers whose first line named eu-3, 109 were created in eu-1.

**Cause.** A window kept only the last line of a key before any `home` was validated, and a customer's batches with different homes ran concurrently.

**Fix.** Lines override each other only among a customer's consecutive lines with one `home`, and those groups run in line order. A failed batch also reports the lines that it overrides.

**Test.** `ImportExportIT.writesValidLineBeforeRejectedLineOfTheSameKey` and `createsEachCustomerInTheHomeOfItsFirstLine`. `ImportWindowTest.keepsLastLineOfKey` had asserted the faulty merge, and now uses one home.

**Cost.** A customer's lines with alternating homes take one transaction each.
