# Import speed

**Problem.** `import` should write 200,000 records/s to a local cluster. It wrote about half of that on eight cores, and a
tenth with one record per customer. No test ran it against a cluster.

**Method.** One 8-core virtual machine ran the nine nodes, with emulated delays and ZGC, and the command. Each run had new
customers in all nine regions and values of 128 bytes. The versions alternated on one cluster, after one warm-up round. Rates
are thousands of records per second, and include the command's JIT compilation.

| Version | 40,000 customers of 33 records | 200,000 of one record | Export of the first file |
|---|---|---|---|
| Before, with G1 | 104, 110, 126 | 15.1, 14.3, 15.2 | 137, 171, 252 |
| The code changes below, with ZGC | 119, 109, 106 | 17.5, 17.2, 20.3 | 60, 55, 51 |
| The same with the parallel collector (shipped) | 184, 167, 159 | 18.8, 22.6, 22.2 | 213, 254, 256 |

With 120,000 customers of 33 records, the shipped version gave 86 on nodes that had just started, and then 197, 213 and 217.

| Change | Own gain |
|---|---|
| Create a customer first, instead of after a refused write; keep three windows of lines in flight instead of one | Together, one run each on G1 nodes: 138 to 148, and 19.0 to 19.7. Within the noise. |
| Locate each region once | It was 15% of the command's CPU samples with one record per customer, and 5% with 33. Not timed alone. |
| Export takes the home from the scan's response instead of a second request | Not timed alone |
| The parallel collector for `import`, `export` and `audit` | The last two rows: about 1.5 times for import, and 4 times for export |

**Wrong guess.** The round trips and the barrier between windows looked like the limit. They were not: the machine was
CPU-bound, and the command used three of the eight cores, mostly for garbage collection, compilation and parsing.

**What remains.** A customer of one record costs two replicated transactions, a creation and a write, so its rate is a rate
of transactions. A request that creates and writes at once would halve them; it needs a new command in the core.

## Import, export and bulk moves in 0.4.0

One run at `37db7914` had nine local nodes and the command on eight cores, beside a test suite on the others. There were 30,000 customers of 33 values of 128 bytes. Times include the command's start.

| Command | Seconds | Rate |
|---|---|---|
| `import`, the first after the nodes' start | 13.6 | 73,000 records/s |
| `export` | 13.8 | 72,000 records/s |
| `customer move --from`, 15,000 customers to `us`; to `br` | 31.0; 33.8 | 483 and 443 moves/s, below the 550 that are required |
| `receipt verify` of 15,000 receipts | 12.2 | 1,200/s |
