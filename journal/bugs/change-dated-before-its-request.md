# A restore kept writes that were sent just after its time

**Found by** a model that checked users' reports, on real processes.

**Symptom.** With correct clocks, a deletion had a commit time 2 to 5 ms before it was sent, and up to 37 ms after a pause.

**Cause.** Commit times followed the median clock, whose samples are as old as their heartbeats, in whole milliseconds.

**Fix.** A leader uses its own clock, in microseconds, while that is at most 100 ms ahead of the median.

**Cost.** One clock that is fast by up to 100 ms now moves commit times by as much. Each change reads the wall clock; that was not measured.

**Test.** `CommitTimeTest.changeIsNotDatedBeforeItsRequestIfTheClocksAreCorrect`.
