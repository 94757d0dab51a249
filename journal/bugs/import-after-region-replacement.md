# An export could not be imported after `region replace`

**Found by** a model that tested the operator's tools.

**Symptom.** `import` rejected every line whose `home` was the replaced region, also for a customer that existed.

**Cause.** `home` was resolved against the current names of the regions.

**Fix.** A former name, which the map now keeps, resolves to the region that replaced it. A replacement by version 0.2.0 left
no such record, so the `home` of exports from before it must still be edited. The first fix took the new name from the
cluster directory; a model that tested it used an outdated one, so the name now comes from the nodes' map.

**Test.** `ImporterTest.resolvesHomeInReplacedRegion`.

**Cost.** None.
