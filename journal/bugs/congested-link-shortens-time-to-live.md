# A congested link beside one slow clock shortened a time to live

**Found by** a model that tested expiry beside wrong clocks.

**Symptom.** The home's clock was 120 s slow, and the delay from one other region rose to 8 s. A record with a time to live of 10 s was deleted after 2.1 s.

**Cause.** A heartbeat counted as a clock sample however long it was queued. The delayed sample was the median of the three, and a time to live counted from it.

**Fix.** A heartbeat is no sample if the last one that its sender has answered is older than 500 ms. The remembered median then selects one of the other two clocks.
The first version compared the duration of the last round trip. A model that tested it showed that the first heartbeat after a sudden delay still passed, also with correct clocks and two nodes per region.

**Cost.** With such a link and a wrong clock, requests that depend on a deadline can be `unavailable`, as with a region that is down. The error remains up to that round trip.

**Test.** `TwoClocksTest.congestedLinkBesideSlowClockShortensNoTimeToLive` and `suddenCongestionBesideSlowClockShortensNoTimeToLive`. With the timing of this and other changes, the 20 random runs of `ExpiryTest` no longer revealed the planted bug of
a get that ignores deadlines. Each run now ends with a get between two passes of the sweeper.
