# A batch job re-homed every customer to its own region

**Found by** a model that tested the operator's tools.

**Symptom.** An `import` that lasted longer than 30 s left customers in the region of the command, although their lines named other homes.
An `export` and any read-only batch job did the same. The applications' next requests then crossed regions.

**Cause.** A home follows eight requests from one other region over 30 s, unless a request from elsewhere interrupts them. For an idle
customer, the job is the only traffic.

**Fix.** A request with `keep_home` is invisible to `HomeAdvisor`. It does not end a streak either, so a job in the home region cannot hold
back a re-home that the application needs. `import` and `export` set it on their client, not per request, so that a new request cannot omit it.

**Not built.** Counting only writes would leave `import` wrong, and would strand a customer who only reads. Pinning for the time of a job
costs two writes per customer, raises the epoch, and outlives a job that crashes.

**Test.** `KeepHomeIT`, which has a control customer whose home does follow.
