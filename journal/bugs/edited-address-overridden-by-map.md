# No error explained an edited address that the map overrode

**Found by** a model that tested the released version.

**Symptom.** After any change of the map, a host edited in `cluster.json` made nodes bind the new address and dial the
old one. Nothing was served, and no error said why.

**Cause.** A node binds the address in its topology file, and dials those of the newest map, which no edit of that file
changes.

**Fix.** At its start and with each new map, a node logs an error that names both addresses and the remedy. It does not
stop, because `dial_overrides` or two names of one host make the difference harmless.

**Test.** `TopologyHolderTest.logsAnEditedAddressThatANewerMapOverrides`.
