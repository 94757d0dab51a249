# `withIdempotencyKey` discarded the preceding options

**Found by** a model that tested limits and roles.

**Symptom.** `PlacementOptions.DEFAULT.withExpectedEpoch(1).withIdempotencyKey(key)` erased a customer with epoch 2. `RequestOptions` lost its
options in the same way, and an empty key turned deduplication off.

**Cause.** The method was static, and Java allows the call of a class's static method on an instance.

**Fix.** A class cannot have a static and an instance method with one signature. Both types are now sealed interfaces, whose static methods
are not inherited. The factory call is unchanged, a chain keeps its options, and a call on a variable of the interface type does not compile.
An empty key is refused.

**Test.** `RequestOptionsTest`.

**Cost.** Applications must be recompiled, and the constructors have moved to the nested records `Values`. Renaming the factories instead would
have broken every program that has a key.
