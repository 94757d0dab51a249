# HTTP throughput

## Problem

HTTP reached a fraction of the Java client's throughput. One thread served it for every two shards, and was saturated.

## Method

Two processes of `ab -k -E app.pem -c N/2 -t 4` (one at N = 1) read or wrote one record of 200 bytes at its leader, after 15 s of
warm-up. The Java client kept N calls outstanding. Three nodes with two shards each and the caller shared one 8-core virtual
machine, without emulated delays. A single record measures the interface and not the store. No response had an error status.

## Changes

| Change | Gain |
|---|---|
| Stop reading only when a second request arrives, which saves two `epoll_ctl` calls. Match paths without regular expressions. Skip the validation of response headers. These three were not timed apart. | On one thread, in one run each: from 64,800 to 76,600 reads/s, and from 40,300 to 45,300 writes/s, at N = 256. |
| One HTTP thread per two cores, each with a client of its own. | The rest of the table below. |

Thousands of requests per second before and after 6161c09d, in six alternating runs (five for the Java client). Each node had
`-XX:ActiveProcessorCount=8`. This machine was half as fast as the one above, and its speed varied by a factor of two or more.

| Request | N | Before | After | Java client | Share in the same run |
|---|---|---|---|---|---|
| GET | 1 | 0.3-3.1 | 2.0-4.1 | 4.2-18.8 | 11-97% |
| GET | 64 | 9-34 | 60-94 | 166-268 | 27-51% |
| GET | 256 | 14-29 | 91-126 | 369-597 | 16-27% |
| PUT | 1 | 0.1-0.8 | 0.5-1.0 | 0.5-0.8 | 61-125% |
| PUT | 64 | 8-14 | 11-31 | 24-49 | 44-63% |
| PUT | 256 | 14-21 | 26-50 | 63-85 | 40-68% |

## What remains

Encrypting and sending the response takes 53% of an HTTP thread, and receiving and decrypting the request 11%. HTTP/1.1 pays
those once per request, and the Java client once per batch. Removing all other work would gain at most 1.6 times. Closing the
gap needs several requests per socket write, as in HTTP/2, which was not built.
