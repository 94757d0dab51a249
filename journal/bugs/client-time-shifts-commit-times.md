# One request of an application shifted all commit times

**Found by** a model that tested the clients' protocol, on real processes.

**Symptom.** After an inquiry whose time was a year ahead, `backup export --at` lacked every later write of the shard.

**Cause.** Prepares, decides, resolves and inquiries carry another shard's time, and the shard adopted any up to the year 3000.

**Fix.** `ClientTimes` refuses a time above the shard's counter and more than 500 ms ahead of its clock, unless a node sends it. Shards
that run clients' transactions, or are ahead of the clocks, exchange their counters through the catalog's leader. The nodes resolve an intent
whose resolve was refused. A margin above the counter was rejected, because a series of requests would accumulate it.
At first a shard reported its counter only if it was ahead of its own median. A seed then had two shards whose medians differed by 56 s, and one refused
the other's times for good. The simulator's nodes now also send their steps with role `node`, as real ones do.

**Cost.** After one shard has got ahead of the clocks, a Java client's first transaction with another shard waits for up to two exchanges
of 500 ms, and needs the catalog's leader. A shard of 0.4.0 reports its counter only while the feed is read.

**Limit.** Times that are already ahead stay so. While they are, crafted requests can add 1.25 s per exchange and shard.

**Tests.** `ClientTimeTest`. Its `seriesOfRequestsDoesNotAdvanceShardThatIsAheadOfTheClocks` shows the limit, and is expected to fail.
