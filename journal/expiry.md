# Expiry of records and of idle journals

## Problem

Tokens and authorizations need a time to live. The watermark, by which stored results and journal records expire, advances only with a customer's
changes. So an idle customer also kept its last journal records, deleted values included, for ever.

## Decisions

Only the chosen options were built.

| Question | Choice | Rejected by reasoning |
|---|---|---|
| Finding due customers | A scan of the index, once the earliest time of the shard has passed | The index of due work: it is a tree in the heap, and with a feed or login tokens it would hold every customer. |
| A read of an expired record | It waits for the deletion. | A filter: a leader with a slower clock would return the record again, and a condition could rest on a state that is not logged. |
| Which reads wait | Those that meet the record | All reads of a customer with a due header: a merchant's reads would each cost a commit. |
| The time of a waiting request | Its arrival | The present: with a deadline every millisecond, a scan would never run. |
| Where the deadline is | In the record's expiry field, above every watermark | Only in the timer: exports, backups and the feed would make the record permanent. A new field needs a new format of records. |
| Timers of overwritten records | Deleted by the overwrite, which reads the old record if the header has a deadline | Left until they are due: a session that is renewed every second would keep one timer per renewal. |
| An idle journal | One empty change | Deleting its records: a disk read and a marker for each. Dropping them by each replica's clock: the scrubber would find differences. |

The index has eight packed fields with four bits of length each. The two new numbers use the lengths 9 to 15, so a header without them keeps its size.

## One deadline for many records

In one run with three nodes of one shard on 4 cores of a busy machine, 120,000 records had the same deadline: 100,000 of one customer, and one each of 20,000 others.
Without a request, all were deleted within about 4 s, according to `records_expired`, which was polled every 1 to 2 s.
