# A second recovery from the same copies repeated versions

**Found by** a model that tested recovery on real processes.

**Symptom.** With one jurisdiction, two different writes got version 10000000000001, and a stale `If-Match` succeeded.

**Cause.** Only the disks and the other jurisdictions remembered an incarnation, so both recoveries chose number 1. Restoring all
jurisdictions together has the same effect.

**Fix.** The command saves the new map in `cluster.json`, and the next run installs it and chooses a number above the map's.
At first only the command counted that number, so the nodes refused its order as too high. An operator with
`--endpoints` or an old directory has no such record. So versions and epochs also start at an offset from the wall clock: 5,000
versions per second, one epoch per 2 s, and one attempt per 20 s. At first attempts got none, because the range of one incarnation allows
one per half hour. But the offset need not stay in that range: a later incarnation has a later time too, and the sum still has nine digits.
A fast clock can break that order, so a recovery also starts above every attempt that another jurisdiction reports.
A number from the clock alone does not fit, since there are 900 incarnations.

**Tests.** `RecoveryProcedureTest.selectsIncarnationAboveThatOfOperatorsMap`,
`CustomerResolverTest.repeatedIncarnationStartsAboveVersionsAndEpochsOfItsFirstUse`, `repeatedIncarnationStartsAboveAttemptsOfItsFirstUse` and
`attemptExceedsThoseAbroadThatWrongClockHasRaised`.

**Limit.** If no record of the first recovery exists anywhere, only the clocks differ. Values can then repeat if the clocks were set back, or
one customer averaged more than 5,000 writes/s or one move per 20 s between the recoveries.
