# A page counted the values that it omitted

**Symptom.** A scan with `keys_only` over values of 600 KiB returned two keys per page, whatever its `limit`.

**Cause.** The store verifies a value to read its key, so a shard counts it to keep its step short. That bound was also the page's.

**Fix.** The shard's bound stays. The client, and so HTTP and the command line, joins responses of the same customer version into one page, until it has
`limit` records or returns 1 MiB. It joins responses that deletion markers have ended too.

Continuing on the shard over several steps was rejected: it would keep keys in memory between steps, which an erasure must find, and a write would end the page all the same.

**Tests.** `ScanIT`, `ScanJoinerTest`.

**Cost.** A page still ends early after a write to the customer, at the request timeout, with a `ResultListener`, and with `maxReadBytes`. HTTP sets that limit for a small result.
