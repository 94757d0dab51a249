# A departure had a later time than the customer's next writes

**Found by** a model that tested the feed, on real processes.

**Symptom.** With the source's clocks 5 s ahead, the arrival and the next write had times 135 to 270 ms before the departure.

**Cause.** Only the last chunk carried the customer's time, and the departure is committed after it.

**Fix.** The decision carries the departure's time in an optional field, and the activation exceeds it. A source of 0.4.0 omits it.

**Test.** `CommitTimeTest.arrivalFollowsDepartureFromJurisdictionWithFastClocks`.
