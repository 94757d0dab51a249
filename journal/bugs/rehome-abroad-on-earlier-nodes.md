# Nodes of 0.2.0 took a re-home abroad for a local one

**Found by** a model that tested histories on real processes.

**Symptom.** A client of 0.3.0 sent a keyed re-home to us-3, and nodes of 0.2.0 re-homed the customer to eu-3.

**Cause.** The client relied on `Request.home_jurisdiction`, which those nodes ignore.

**Fix.** The client adds 3 to the index of a region abroad, which they refuse. Later nodes subtract it before they compare
fingerprints. A new version of client connections would have broken every released client.

**Tests.** `DomicileClientTest.marksAKeyedRehomeAbroadWithAnIndexThatEarlierNodesRefuse`.

**Cost.** `Rehome.home` has three more values.
