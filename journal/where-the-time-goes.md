# Where the time goes at full size

## Question

Does `eu` hold with 24 M customers at 960,000 operations/s and 22 moves/s, while `eu-1` is lost and returns, on machines of which some are slow? If it does not, what fails first?

One machine cannot answer it: the replicas take about 200 GB of disk, and the load over 60 cores. The smallest cluster that does has 15 servers of 8 cores, a `br` of three
small ones as the destination of the moves, and 12 generators of 6 cores. The first run has the servers of 0.5.0, as the baseline of the later ones.

If `eu` holds: do all three jurisdictions hold with 60 M customers at 2.4 M operations/s and 55 moves/s? That is the main job, and only it has full-size shards at both ends of a move.
It needs 36 servers of 8 cores and 30 generators.
