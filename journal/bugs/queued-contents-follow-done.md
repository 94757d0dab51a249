# The client sent queued contents long after `done`

**Found by** a model that tested residency.

**Symptom.** A client submitted 24 MB of small puts on a link of 10 Mbit/s. Values of moved customers reached their former jurisdiction up to 15 s after `done`.

**Cause.** Residence was checked when a frame entered its connection, which held 1 MiB besides the socket's buffer.

**Fix.** A client's connection takes no further frame once 32 KiB wait for its socket, until all are written, and the socket holds about 16 KiB of unsent bytes. Other calls wait in the link, before their check.

**Cost.** A saturated connection wakes its thread more often. That was not timed.

**Limit.** A fragment of 256 KiB is checked as a whole.

**Test.** `QueuedContentsTest`.
