# A recovery records another jurisdiction's aborted move as its own (open)

**Found by** the simulator: `bin/simulate --seeds 31254` at commits `9a5e5319` and `bc280785`.

**Symptom.** eu started and aborted a move to br while us and br were recovered. us then committed that abort as a move of its own, which violates
`ONE_HOME`. Its header refers to eu and has no records, so there was no second home at that point. The run stops there, so later effects are unknown.

**Cause, from reading.** `CustomerResolver.streamStagedAttempts` claims a destination's unfinished abort if no inventory shows another source. The
source's answer can precede the move. Unclaimed arrivals must be seen in two rounds for this reason, but aborts need only one.

**Not fixed, and no fix was attempted,** for lack of time. The fix to try is the same second round for aborts. There is no test besides the seed.
