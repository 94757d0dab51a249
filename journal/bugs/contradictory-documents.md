# The documents contradicted each other

**Found by** a model that listed the promises of the documents.

**Symptom.** Twelve statements disagreed with another page or with correct behavior: on what `done` attests, what depends on
another jurisdiction, who answers `customer_not_found`, what raises the epoch, what a move id holds, how many receipts are kept,
which formats and file systems a node opens, and how a revoked user is refused.

**Cause.** Each fact stood in several places, and a change updated one of them.

**Fix.** The statements now describe the product. One contradiction was the product's fault, and is fixed there
([unwitnessed erasure](unwitnessed-erasure.md)).

**Test.** None compares prose. `DocumentationIT` runs the examples.
