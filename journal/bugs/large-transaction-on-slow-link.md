# A large transaction never committed on a slow link

**Found by** a model that followed up the leads of others.

**Symptom.** On links of 10 Mbit/s, eight parts of 1 MB failed as `unavailable` after 60 s, with over 60 aborted intents.

**Cause.** An intent timed out after at most 4 s, and a decider refuses every ballot that is older than 8 s. The first parts were fenced before the last was replicated.

**Fix.** After such an attempt, the coordinator asks for an extension: twice the attempt's duration, as far as the size of the parts explains it. The leader postpones the intent's timeout
and its ballot by that time. An inquiry fences the postponed ballot, which has passed by then. Leaders grant it from level 2 on, because a node of 0.4.0 would fence only the prepare time.

**Rejected.** A longer horizon for fences would admit ballots whose fence an earlier leader has already removed. An extension of the first attempt would prolong the locks of dead clients on fast links too.

**Cost.** The first attempt is wasted. If the client dies during a later one, its customers stay locked, and the feed's resolved time stands still, for up to 40 s more.

**Test.** `SlowLinkTransactionTest`.
