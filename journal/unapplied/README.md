# Changes that are not applied

Apply each with `git apply --3way`, test it, and delete it here. None has passed the whole test suite, and they have not been combined.

| Patch | Contents |
|---|---|
| `feed` | Whole transactions in cuts, one hybrid time per node, the benchmark's consumer, tests on real processes, and an example |
| `restart` | A faster restart. It compiles, and is neither tested nor measured. |
| `backlogs` | An unverified change of `DiskBacklogTest` |
| `feed-docs` | The feed's page in the manual, and its journal entry |
