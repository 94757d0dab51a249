# A re-home's key was not replayed after a move or an upgrade

Models that tested histories, moves and upgrades found it.

## Symptom

After a move, the repeat of a keyed re-home got 421 in the source and 400 in the destination. A re-home to us-2 with the key
of one to eu-2 got 200 and did nothing. A keyed HTTP re-home from before epochs were required got 428, and 422 with any
epoch.

## Cause

The client refused a foreign home before any lookup. The fingerprint covers only the region's index. The gateway dropped the
key of a request without an epoch.

## Fix

A re-home names its jurisdiction in `Request.home_jurisdiction`, which is stored with the result and compared. The node
refuses a foreign home after the lookup. The field is outside the command, because a field inside would change the
fingerprint of every stored re-home. For an older result, the jurisdiction of its placement is compared; an older stored
failure has none, and matches any.

The gateway's query for the epoch now carries the key. It returns the result of the same command without an epoch, and never
uses the key up.

## Tests

`HttpInputTest.keyOfARehomeCoversItsJurisdictionAfterAMove` and `replaysAKeyedRehomeThatHadNoEpoch`.

## Cost

One new field in the client protocol, and one optional field in stored results.
