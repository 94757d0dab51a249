# `eu` at full size

## Question

Does `eu` hold at 960,000 operations/s with 24 M customers, while a region is lost and returns? Release 0.3.0 did not: when the region
returned, one survivor stalled requests for 14 s, and 7,281 were missed.

One machine cannot answer it. Three replicas of 24 M customers take about 230 GB of disk, the generator's models 48 GB of memory, and the load about 60 cores.
The smallest cluster that answers it has the twelve servers of 8 cores that the target names, and six generators of 8 cores, each with 4 M customers.
