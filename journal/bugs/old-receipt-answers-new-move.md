# A former jurisdiction answered a new move with an old receipt

A model that tested moves found it.

## Symptom

A customer moved from eu to us, and on to br. A new request in eu to move it to us returned `done` with the first receipt,
and the customer stayed in br.

## Cause

A request without a key counted as a repeat of the departure if it named the same destination.

## Fix

A request with an epoch is a repeat only if that epoch precedes the departure. One without an epoch is a repeat if it is a
retry of a call that saw the customer here. Otherwise the source locates the customer, and returns the old move only while it
resides in that move's destination.

Comparing epochs alone, as first suggested, would have left the wrong answer for the Java client, and for the HTTP request
that asks for the epoch.

## Tests

`RetryTest.formerJurisdictionReturnsItsMoveOnlyToARepeat`.

## Cost

A repeat with neither key nor epoch needs the jurisdiction where the customer resides, and is `unavailable` while that is.
