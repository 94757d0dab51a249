# A restart hid a repeated bootstrap from the witnesses

**Found by** a model that tested the fixes of disk trust, on real processes.

**Symptom.** A jurisdiction was founded again while its witnesses were down, and restarted. It then served beside them, and a customer had two homes.

**Cause.** Our [first fix](repeated-bootstrap.md) sent a flag that only the founding process had.

**Fix.** The flag is gone. A lineage without a parent can only be a node's first, so a witness that knows another one calls it stale.

**Test.** `BootstrapTest.witnessStopsRepeatedBootstrapAfterRestart`.
