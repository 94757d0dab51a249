# Gaps in the change feed

## Problem

The journal of a customer is erased with its records. So a move, a purge or an erasure removed the changes that a reader had not read yet, and the reader
got only a departure or a snapshot. Nothing told it whether that event had replaced a write. A reader that followed the feed without any lag of its own got
3 of 40 payouts that directly preceded an erasure. A general ledger cannot be built on that.

Nodes cannot keep erased changes for an anonymous reader. They can say what is missing: a gap fails the read, unless the reader accepts gaps.

## Which time decides

A gap is needed if the customer's last write is later than the reader's position.

| Option | Result |
|---|---|
| The departure's time, or the header's commit time | Every move would be a gap, since its own steps commit within the reader's lag. It is now the planted bug `GAP_USES_DEPARTURE_TIME`. |
| Versions | A cursor has one time per partition, and no version per customer. |
| Walk the journal when the customer is cleared | Not built. It costs nothing per change, but reads the disk in the step of every cutover and erasure, and fails for a damaged customer. |
| A time in every header | Not built. It adds 9 bytes to every write, and a path that forgets to raise it loses changes silently. |
| The **age** of the last write, in the headers of the changes that are no writes | Chosen. A write has no field. A header without it, as from 0.5.0, counts as a write, so an omission gives an extra gap and never a loss. |

`OwnedCustomer.propose` adds the age, since every change passes it. It appends a second occurrence of the header, which a protobuf decoder merges, so no
caller changed. A tombstone and a staged copy keep the age, so it survives a departure and a return. An arrival is no write. The journal record of a
replacement stores the age too, because later writes hide it in the header. So no copy in `Move` was needed.

The costs apply only with an enabled feed: about 6 bytes and one copy of each change that is no write, and about 7 bytes in the index entry of a customer whose last change
was none. These are counted from the formats, not measured.

## Where the read fails

The node decides, not the client. A client of 0.5.0 then fails too, with `condition_failed` and the same text, because `feed_gap` is a flag of that code. The page ends before
the gap, and the next request fails, so a reader gets every earlier event first.

`accept_gaps` exists for a whole feed and for one page. With only the first, a stored cursor could never pass its gap. With only a sticky second, a reader that has
reconciled one customer could not become strict again.

## A snapshot that outlasts the retention

A reader that needed longer than the retention for one customer's snapshot got that snapshot for ever: the changes that complete it had expired. That is now a gap of cause
`expired`, whose error names the retention.

## Checks

`FeedGapChecker` requires a gap around every write that a snapshot or a departure replaces. For moves, erasures and purges it also requires that a gap ends with an unread write.
Its first version refused the repeat of a gap whose departure lay beyond the window, in 3 of the first 9 seeds. That repeat is legal: the next window cannot know that the reader has seen it.
