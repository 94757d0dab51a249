# A read that has waited returns an expired record together with a later write

**Found by** a model that tested transactions.

**How it showed.** A read waited for the deletion of one expired record while both followers paused for 290 ms. It then returned a second record beside a write that was sent
130 ms after that record's deadline, in 10 of 10 tries. Scans and exports had the same mistake.

**Cause.** A resumed request judged deadlines at its arrival, so that records which keep expiring could not starve it, but it read the present state.

**Fix.** A transaction has at most 128 keys, so it uses the present time. A scan or an export uses its arrival, or the time at which the newest applied change was evaluated if that is later.
Its own deletion covers everything up to that time, unless a write has committed together with it. The present time would starve a scan whenever one record of its page expires per commit.

**Tests.** The two tests of reads in `DeadlineOrderTest` fail without the fix.

**Cost.** A request that has waited can need a further deletion.
