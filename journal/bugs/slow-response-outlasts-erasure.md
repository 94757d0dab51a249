# A slow HTTP response kept an erased customer's records

**Found by** a model that tested residency.

**Symptom.** A caller read two values of 4 MB at 1 Mbit/s, and the customer moved abroad. The node's heap had both values 20 s after `done`, and it sent 18 MB after the receipt.

**Cause.** A gateway holds a response until it is written, and nothing told it of a departure.

**Fix.** While a response waits for its socket, `DepartureWatch` probes its customers every 500 ms, and resets the connection at a denial. A move is done at least 2 s after its commit.
A probe without an answer ends nothing, or an overload would reset every download.

**Cost.** Two probes per second for each customer of a slow response.

**Limit.** Uploads and purges are not watched. Neither are pages of the feed and of listings, which can have thousands of customers.

**Test.** `SlowResponseErasureIT`.
