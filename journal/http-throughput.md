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
gap needs several calls per socket write.

## Batches

| Option | Judgement |
|---|---|
| HTTP/2 | Not built. It shares writes only if the caller multiplexes, and still parses a head per call. |
| A batch of whole HTTP requests | Not built. It keeps the parsing of paths and headers, and generated clients get no types. |
| `POST /v1/batch` with transactions and scans | Chosen. A `get`, `put` or `delete` is a transaction of one operation. |

A single request that exceeds its read limit runs again as a large one. A batch cannot, since some calls have taken effect. So it reserves 1 MiB, and each
call gets an equal share. The limit also covers the stored result of a key. A `too_large` for such a repeat would deny a write that has taken
effect, so it becomes `outcome_unknown`.

`bench/http/HttpReads.java` read random records of 256 printable bytes, of 30,000 customers. Three nodes had 12 cores of a machine whose load
average was 35 (first row) and over 100 (second row). Each cell is one run, with the CPU time of all nodes.

| Version; connections | `GET` | Batch of 16 | Batch of 128 |
|---|---|---|---|
| First; 48 | 17,000/s, 151 µs | 166,000/s, 32 µs | 363,000/s, 23.3 µs |
| A loop tests for control characters; 96 | 5,000/s, 356 µs | 41,000/s, 52 µs | 163,000/s, 19.4 µs |

The rows are not comparable. In the profile of the first, with batches of 128, a read had these shares:

| Work | Share |
|---|---|
| Idle shards that spin | about 35% |
| The shards' work | 11% |
| `String.chars().allMatch`, which decided whether a value is text, and is now a loop | 11% |
| Encoding the response, which has a text value twice | 11% |
| Parsing the request | 6% |
| Digests and encoding the calls | 4% |

## Spinning

On an idle machine at `6cbd253e`, a read cost 24.6 µs in a batch of 128, and 57.5 µs in one of 16. A profile at 350,000 reads/s had 50% in the HTTP threads, 10% in
the shards' work, and 36% in shards that spun. A shard spins from 20,000 requests/s, but 128 calls of a batch arrive together, and wait for an HTTP thread that sleeps anyway.
So requests of the nodes' own clients no longer count. Applied entries still do. One run on the idle machine then took 14.8 µs per read, at 680,000 reads/s.

Not built: writing `value_base64` without Jackson's search for characters to escape. Both strings of a value take 8% of that profile.
