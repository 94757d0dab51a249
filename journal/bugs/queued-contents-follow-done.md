# The client sent queued contents long after `done`

**Found by** a model that tested residency.

**Symptom.** A client submitted 24 MB of small puts on a link of 10 Mbit/s. Values of moved customers reached their former jurisdiction up to 15 s after `done`.

**Cause.** Residence was checked when a frame entered its connection, which held 1 MiB besides the socket's buffer.

**Fix.** A client's connection takes no further frame once 32 KiB wait for its socket, until all are written, and the socket holds about 16 KiB of unsent bytes. Other calls wait in the link, before their check.

**Cost.** A saturated connection wakes its thread more often. That was not timed.

**Limit.** A fragment of 256 KiB is checked as a whole. `GuardedFragmentTest` is expected to fail: on an embedded channel, 245,764 bytes follow the end of the confirmation.
It was not measured with a real client. The receiver expects fragments of that size, and no probe can pass inside one, so a pause there could only end with a reset, and no large value would cross a link below about 1 Mbit/s.
A fix needs smaller fragments, which both ends must negotiate. That was not built.

**Test.** `QueuedContentsTest`.
