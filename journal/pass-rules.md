# A benchmark that cannot flatter

## Problem

The released `bench` passed a run without any answer, one with two read outages of 4 s, and one with 4,434 misses in an
exempt region. It counted answers after 10 s as goodput and added redirects to the floor. Reading it against the
definition of the main job found more:

- Streams, misses, failed re-homes and the time to `done` were reported but not judged.
- Clients left a region before its fault was injected.
- A region was live once caught up, not once it led. Elections during an outage or a catch-up were not counted.
- Files were searched only at the end, when a late erasure had finished. No receipt was verified.
- A warm-up backlog counted as goodput, and a request that never completed as nothing.
- A byte search that saw no customer at all passed.

## Decisions

| Question | Choice | Rejected without being built |
|---|---|---|
| The home in the floor | The one that the workload ordered | The one in the response: the product could choose its own floor. |
| The stand-in | The region that served, while the home is not live | The nearest live region: it fails a takeover that spreads groups over both survivors. |
| Exemption | Derived from the timeline, as intervals | `exempt_regions` covered the whole run. It still parses, with a note. |
| Edges of a quorum loss | Two intervals: the exemption includes the injections, the ban on writes excludes them | One interval gives false verdicts at one edge or the other. |
| Elections | Counter snapshots, evaluated at the end; a loss or a returning quorum explains 5 s | Waiting for each snapshot: one silent node delays the timeline by a client timeout. |
| Offered load | Counted arrivals | The nominal rate: the Poisson deviation of a small stream exceeds 1%. |
| Holders of a move | The source's; the destination's only after an aborted attempt | Both jurisdictions: it excused every move into one that lacks a region. |
| Sampling at `done` | The next move once the checker is idle, at a tenth of one core; the customer does not move meanwhile | A queue: a delayed search misses a late erasure. |
| Device bytes | The block device's own counter | `/proc/PID/io` omits the file system's journal. The device's counter errs upward. |

`PassRulesTest` plants a failure of each rule and runs the generator's own classes on a manual clock. The shipped `bank`
and `kv` files matched their definition, and `WorkloadTest` now pins them. `merchant` allows 60 s to `done`, because the
5 s are stated for customers of 10 KiB.

## Limits

- A sampled search takes seconds on gigabytes, so it can miss a copy that is erased sooner. It reads through the page
  cache, which matters to a run with more data than memory. Its cost at full size has not been measured.
- A region that catches up but never leads again fails no rule. The report shows it as `live_seconds: null`.

## Measuring the first release

A client refuses a server with another connection format, so build this benchmark with the old client. In a checkout of
`e201a4f`, with `COMMIT` as the commit "Apply every pass rule in bench, and report steal and device bytes":

```sh
git restore --source COMMIT -- bench cli/src/main/java/io/domicile/cli/bench
bin/domicile local start --dir /tmp/cluster
bin/domicile bench --dir /tmp/cluster --rate 30000
```
