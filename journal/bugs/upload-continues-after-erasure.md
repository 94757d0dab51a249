# An upload continued after its erasure was done

**Found by** a model that tested the clients.

**Symptom.** A put of 4 MiB ran on a link of 2 Mbit/s, and the customer was erased. The client wrote 2 MB to its socket
after `done`, the last of it 8 s later.

**Cause.** Residence was checked once per frame. Its fragments, and up to 1 MiB in the channel's buffer, followed
without a check.

**Fix.** A client's connection fragments every frame above 256 KiB. It writes a fragment only when the socket has taken
all earlier bytes and the attempt's confirmation is valid. `Upload` renews that with probes on the same connection, and
a refusal resets the connection. The incomplete request has not run, so it fails definitely. A reset at each lapse was
rejected: a probe waits behind the fragments, so no large value would cross a slow link.

**Test.** `ClientFaultTest.stopsASlowUploadWhenTheCustomerIsErased`. `finishesAnUploadThatOutlastsOneConfirmation`
covers the slow link.

**Cost.** A request between 256 KiB and 1 MiB is copied once more, and a connection uploads one of them at a time. An
upload pauses when a probe takes longer than the confirmation lasts. Neither was measured.

## The rest of a fragment

**Found by** a model that checked this fix.

**Cause.** A fragment of 256 KiB could not be withdrawn once it had begun, and took seconds on a slow link. A request of up to that size had no guard.

**Fix.** A request of 64 KiB or more is written in fragments of 32 KiB, which have a second flag in their header. The node offers them in its handshake, so no feature level is needed.
Pausing inside a long fragment was rejected: no probe could pass it, so a link below 1.4 Mbit/s would never finish a large value.

**Test.** `GuardedFragmentTest`, and `ConnectionTest.sendsGuardedFrameOfClientInShortFragments`.

**Cost.** `Welcome.accepts_short_fragments`. A large request takes a system call per 32 KiB, and one from 64 to 256 KiB is now copied once more.

**Limit.** A frame of smaller requests, with less than 128 KiB of them, is still written whole after its check. A node of 0.4.0 gets long fragments.
