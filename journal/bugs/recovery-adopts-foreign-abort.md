# A recovery records another jurisdiction's aborted move as its own

**Found by** the simulator: `bin/simulate --seeds 31254` at commits `9a5e5319` and `bc280785`.

**Symptom.** eu started and aborted a move to br while us and br were recovered. us then committed that abort as a move of its own, which violates
`ONE_HOME`. Its header refers to eu and has no records, so there was no second home at that point. The run stops there, so later effects are unknown.

**Cause.** The trace shows that br's recovery set `settled_attempt` to 1 before the abort arrived. `Destination.abort` recorded the source before it added
the move, so the source was dropped as settled. A recovering jurisdiction adopts every unfinished abort that has no source.

**A wrong guess.** From reading alone, we had blamed an inventory answer that precedes the move, and proposed a second round of queries. That round
would not have restored the source.

**Fix.** The destination adds the move first. Aborts that 0.2.0 stored have no source either; for those, the inventories of the other jurisdictions still decide.

**Test.** `ForeignAbortRecoveryTest`.
