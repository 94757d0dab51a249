# A time to live of 68 to 100 years deleted the record or stopped the jurisdiction

**Found by** models that tested retention and the clients, on real processes.

**Symptom.** A put with 2^31 seconds or more was acknowledged. Above about 79 years the record was deleted at once. Below that, each scan
of the customer stopped its leader, also after a restart, and the customer's other records no longer expired.

**Cause.** `OperationView` returned the `uint32` as an `int`, so the deadline was 2^32 seconds too early. Before 1970 it was negative: the
trial of a scan threw `ExpiredRecordException` where nothing caught it, and the index masked `first_deadline_millis` to a far future.

**Fix.** The field is a `long`. `Deadlines.decodeDeadline` corrects a stored negative value, and copies and backups no longer take it for
dead. A `first_deadline_millis` out of range is due at once. `TimerRepair` writes the record again with a timer: when the sweeper or the
scrubber notices it, and before a purge commits. Replicas apply entries as before, so nothing is gated.

An unexpected exception in a customer's request that has neither proposed nor answered now fails only that request (`RequestExceptions`).
An `IllegalStateException` or an I/O error still stops the node. The simulator fails on either. The background steps of the feed and of
listings are not covered.

**Cost.** The repair gives the record a new version. A record that 0.4.0 has deleted can only be restored from a backup.

**Tests.** `LongDeadlineTest`. It stores the old values through a product with the old cast.
