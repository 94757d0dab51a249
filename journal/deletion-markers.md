# Scans over deletion markers

After 1 M records of a customer were put and deleted, a scan with `limit=1` took 106 ms, on the loop and for good.

| Option | Built | Reason |
|---|---|---|
| Merge the customer's runs when scans meet many markers | No | A queue makes new markers all the time, most of them unsaved. Deltas also need them during an absence. |
| Return an empty page with a continuation key | No | A released poller would take it for an empty queue. |
| Remember the key ranges without records, and repeat an interrupted scan | Yes | It works on unsaved and retained markers alike. The last attempt reads the page in one step, so it stays consistent. A scan that meets fewer than 16 markers in a row does nothing new. |

In one run over HTTP, the first scan took 346 ms, in 976 steps between which the loop served others. Later scans took 1.0 ms at
the median and 3.8 ms at the p99. Eight pollers ran 11,008 scans in 8 s without an election; before, they caused 109.
The ranges are in memory, so the first scan after a restart is slow again.
