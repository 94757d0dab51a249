# A purge waited for space for a copy of deleted records

A model that tested the check of a purge's disk space found it. That check had caused it.

A customer deleted 300 MiB of documents, and kept 3 bytes. With 170 MiB free on one volume, that replica never started its rewrite, and kept the documents.

The check used the customer's stored size, which includes deleted and overwritten records. If that does not fit, the leader now measures what a rewrite would keep,
and repeats that after changes. Each replica does the same before it reserves space.

`PurgeSpaceTest` shows it in `deletedDocumentsNeedNoSpace` and `waitingPurgeContinuesOnceDocumentsAreDeleted`.

Cost: on a volume that is short of space, the customer is read once more. Its requests wait for a replica's measurement as they do for the rewrite.
