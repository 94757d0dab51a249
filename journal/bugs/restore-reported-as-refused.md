# A restore took effect and was reported as refused

Models that tested the Java client and the tools found it.

## Symptom

After one lost response, the records were replaced, and the caller got the definite error "they were not replaced".

## Cause

A restore had no request id, so its retry found an intact customer and was refused. The client turned a refusal after an
unknown outcome into `outcome_unknown` only for calls with a request id.

## Fix

A restore is now an ordinary write: it has a request id, its result is stored in the change that replaces the records, and
its refusal is fenced.

The same mistake was in two more places. The client reported the refusal of a retried abort, disk retirement or recovery
order as definite; now only a fenced failure is. The refusal of an abort after the cutover is permanent, and is marked as
fenced. And a node that had no memory for the response to one of those three replaced it by `overloaded`, not
`outcome_unknown` (found by reading; it has no test of its own). Both now ask `RequestView.canChangeState`.

## Tests

`DamageRepairTest.restoreWhoseResponseIsLostReportsSuccess`,
`OutcomeTest.anUnfencedRefusalOfAnAbortAfterAnUnknownOutcomeIsNotDefinite`.

## Cost

A client of version 0.2.0 sends no request id. Its restore is still accepted, and its retry ends as `outcome_unknown`.
