# A receipt omits a released disk that was restored to before its release (open)

**Found by** the simulator: seed 2215 at commit `ed6b728d`.

**Symptom.** A drained node erased its replicas and was released. A disaster restored its disk to an earlier state, and the surviving region still had
the release. After `region recover`, a later move's receipt did not name that disk. The byte search found nothing on it by then.

**Suspected cause.** The copy was made while the replicas were being erased. The node opens none of them, so it is no participant, and the plan does
not make its disk a holder again. It repeats the erasure at its start, but no receipt waits for that. This was read from the trace, and not confirmed.

**Fix.** None was tried, for lack of time. The plan could name the disk of every distrusted node as an unlisted holder.

**Test.** None yet, apart from that seed.
