# A slow HTTP response kept an erased customer's records

**Found by** a model that tested residency.

**Symptom.** A caller read two values of 4 MB at 1 Mbit/s, and the customer moved abroad. The node's heap had both values 20 s after `done`, and it sent 18 MB after the receipt.

**Cause.** A gateway holds a response until it is written, and nothing told it of a departure.

**Fix.** While a response waits for its socket, `DepartureWatch` probes its customers every 500 ms, and resets the connection at a denial. A move is done at least 2 s after its commit.
A probe without an answer ends nothing, or an overload would reset every download.

**Cost.** Two probes per second for each customer of a slow response.

**Limit.** Uploads and purges are not watched. Neither are pages of the feed and of listings, which can have thousands of customers.

A model reproduced all four on real processes: the live heap has the marker at `done`, and lacks it once the connection is closed. They stay open, and no fix was built:

| Case | What a fix needs |
|---|---|
| Upload | Probes during the body would cover a customer in the path. A batch and a transaction across customers name theirs in the incomplete body. |
| Page of the feed or of a listing | One probe for many customers. A page of a listing has up to 100,000. |
| Purge | A probe that reports the customer's last purge. It reports only residence. |

**Test.** `SlowResponseErasureIT`. The tests of the four open cases are expected to fail.
