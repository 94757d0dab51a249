# The upgrade distrusted the disks of a second installation

**Found by** a model that tested the upgrade by the changelog, on real processes. Only the title of its report remained, so the case below is
derived from the code, and may differ from the one that it saw.

**Symptom.** Under 0.2.0, a jurisdiction was emptied and founded again while nodes of the other jurisdiction were down. After the upgrade two or three
of its healthy disks recovered, and it served nothing. With those nodes running during the second installation, or emptied too, the upgrade worked.

**Cause.** A witness calls a first lineage stale if it knows only other disks of that node, because 0.3.0 [allows no second bootstrap](repeated-bootstrap.md).
It applied that rule to the records of 0.2.0, which allowed one.

**Fix.** A witness's record says whether a report has shown state, which no earlier release wrote. Only such a record makes the first lineage of
another disk stale. Earlier records still reveal a rollback of the same disk.

**Test.** `BootstrapTest.witnessOfEarlierInstallationDistrustsNoDiskAtUpgrade`.

**Cost.** One field in the record. Until a node's present disk has reported under 0.3.0, a witness that never saw its first disk does not reveal a return to it, as in 0.2.0.
