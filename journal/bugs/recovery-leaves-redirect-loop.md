# A second recovery from a newer copy left a redirect loop

**Found by** a model that checked recorded histories of real processes. The steps were derived again from its title, and repeated on real processes (6 of 6 customers).

**Symptom.** eu and us are copied, a customer moves to us, and eu is copied again. Both are recovered from the first copies, so eu serves it. eu is then
recovered from its second copy. Each jurisdiction answered `wrong_jurisdiction` and named the other, and no recovery listed a loss.

**Cause.** The highest attempt decides where a customer lives, and the jurisdiction that it names was assumed to know that attempt or to learn it in its
own recovery. But us had recovered when no header showed the move. With a third jurisdiction, the same hint also made a recovery erase the last restored copy.

**Fix.** `ForgottenArrival` detects a newest location whose jurisdiction has reconciled the customer and has no trace of the attempt. The reconciling
jurisdiction that holds this location becomes the home, the first by name if several do. The existing rules then mark the customer as lost, or let a
restored copy claim it. If only some groups of the named jurisdiction have passed the customer, the replacement waits for the others.

| Rejected by reasoning | Why |
|---|---|
| Ignore the location | In the simplest case no other one exists, so the id would be free again and the loss unlisted. |
| Tell the destination to mark the customer as lost | It needs a new message, and no running command would list the loss. |

A search with random and enumerated orders of moves, copies and two to four recoveries in the simulator, and reading, found four more faults of this kind:

| Fault | Fix | Test |
|---|---|---|
| Two homes. A restored hint named a jurisdiction without a header, which marked the customer as lost while its issuer served it. The query named only the requester's own moved customers, so the issuer did not list it. | The page is repeated with the digests that the replies have revealed. | `destinationThatOnlyRestoredSourceNamesRefersToServingIssuer` |
| A restored, committed move would wait forever for a destination that had forgotten it. | It is aborted. | `unfinishedMoveThatDestinationHasForgottenDoesNotBlockErasure` |
| An erasure waited forever for a restored arrival that its source had forgotten. | The arrival is settled. | `arrivalThatSourceHasForgottenDoesNotBlockErasure` |
| An erasure waited forever for a move that was `done` in its source's second copy, and unfinished in the recovered destination. | The source finishes the move again, with a new receipt. | `doneMoveIsSettledAgainIfDestinationStillWaitsForIt` |

**Tests.** `ForgottenMoveRecoveryTest`. All seven failed before the fix.

**Cost.** After a recovery abroad, a page with such customers takes a second round trip. No format changes.
