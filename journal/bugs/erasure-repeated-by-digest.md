# A keyed erasure that was repeated by digest was "not found"

A model that tested access found it.

An erasure with a key and an epoch named the customer by id. Its repeat named the customer by digest, and got the definite
404, although the erasure had taken effect.

The key's digest covers the customer's name as it was spelled, so the repeat looked like a request with another key. Such a
request got the erasure only if it had no epoch.

It now also gets the erasure if it names the epoch from which that started. An erasure is final, so every further repeat ends
in the same way. Changing the digest would have lost the stored ones. The repeat reports the erasure's current state.

`RetryTest.erasureThatIsRepeatedWithAnotherKeyDigestIsNotDenied` shows it.
