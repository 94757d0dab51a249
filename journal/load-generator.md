# Checking every answer in the load generator

## Problem

A speed figure counts only if every answer was right, at more than 1 M operations/s. A five-minute `bank` run has 360 M
operations, which is too many to record and search for a linearization afterwards.

## Design

Each customer belongs to one worker thread, which keeps a model of it. A request takes a snapshot of the model before it
is sent. Its answer must include the snapshot, and may include any write issued since.

- A record's writes form a linked list, and a snapshot is a pointer into it. The list is as long as the concurrency.
- A balance is checked against a range from four counters. Without a concurrent payment the range is one value.
- Values are a function of the customer, the record and a write id, so the model stores no contents.

The checks are per record and per account. They do not find a torn multi-get whose values are each allowed.

Options that were rejected without being built:

| Option | Why not |
|---|---|
| One write at a time per customer | Exact checks, but the loop is no longer open, and a hot account never pipelines. |
| Clients per worker | No cross-thread queue, but the batches at the server shrink with the number of workers. |
| An idempotency key on every write | Simpler retries, but the server does more work than `bank` and `kv` define. |

## Measurements

All ran on a 32-core machine shared with other builds and clusters, at load averages from 30 to 200, against a throwaway
in-memory store behind the real client API. Each is a single run.

| Run | Result |
|---|---|
| `bank`, 30,000 ops/s, reordering, 4% unknown outcomes and 2% refusals | No violation. |
| The same, with 0.05% of acknowledged writes discarded | 640 violations of five kinds. |
| Closed-loop `bank` mix, 50,000 customers, sampling by binary search | 4.5 to 4.8 µs of worker CPU and 2.3 KB of allocation per operation, the client's caller side included. |
| The same with the alias method and a bit set of down regions | 3.9 to 4.2 µs. The machine's load differed, so the gain is uncertain. |

With the client's 2.5 µs on its I/O thread, 8 cores extrapolate to about 1.2 M operations/s before garbage collection.
That is unconfirmed: open-loop runs at 1.1 and 1.2 M on 8 contended cores reached only 38,000 to 280,000, and the
highest rate seen in any run was 409,000, from two workers. The profile is flat and points at cache misses in the model.
The next step is to keep a customer's state in flat arrays.

## What went wrong

- A late worker took up to 256 arrivals from each stream in turn. Under overload that turned five reads per write into
  about one, so an overload run measured another workload. Arrivals are now merged by time.
- Stall figures from the normal traffic alone would be nearly empty: an average `bank` customer writes 0.4 times a second,
  and a re-home lasts milliseconds. So each changing customer sends its own payments, outside the goodput.
