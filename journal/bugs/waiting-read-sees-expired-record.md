# A read that has waited returns an expired record together with a later write

**Found by** a model that tested transactions.

**How it showed.** A read waited for the deletion of one expired record while both followers paused for 290 ms. It then returned a second record beside a write that was sent
130 ms after that record's deadline, in 10 of 10 tries. Scans and exports had the same mistake.

**Cause.** A resumed request judged deadlines at its arrival, so that records which keep expiring could not starve it, but it read the present state.

**Fix.** A transaction has at most 128 keys, so it uses the present time. A scan or an export uses its arrival, or the time at which the newest applied change was evaluated if that is later.
Its own deletion covers everything up to that time, unless a write has committed together with it. The present time would starve a scan whenever one record of its page expires per commit.

A model that tested this fix found that scans starved beside 6,900 expirations per second. A scan deleted only up to its cutoff, and at most 64 records, so the next cutoff always met more.
It now deletes up to the present time, and up to 512 records. In the simulator, with commits of about 30 ms, one expiration per millisecond starved it before; two did with only the first change; ten do not with both.

**Tests.** The two tests of reads in `DeadlineOrderTest` fail without the fix, and `scansBesideContinuousExpiryAndWrites` without its correction.

**Cost.** A request that has waited can need further deletions. A scan is `unavailable` while more than 512 records of its range expire per commit.
