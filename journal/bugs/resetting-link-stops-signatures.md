# A link that kept resetting stopped every signature of its shard

**Found by** a model that read the code of the links.

**Symptom.** In a unit test with a reset every 400 ms, the age of the link's oldest pending frame kept growing. A shard signs no
erasure or release while a frame from before it is pending.

**Cause.** `OutboundLink` kept the first discarded frame until 700 ms after the latest reset.

**Fix.** Each reset's frame expires 700 ms after that reset.

**Test.** `LinkTest.forgetsDiscardedFrameWhileLaterConnectionsAreReset`.
