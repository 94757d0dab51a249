# A false attestation breaks promises

**Found by** a model that compared the manual with the known issues. Another reproduced each case in the simulator.

**Status.** Open. Each test is expected to fail.

| Statement | Symptom | Test |
|---|---|---|
| The receipts are complete | An erased customer is served. | `RecoveryAttestationTest.servesNoErasedCustomerWhoseReceiptIsMissing` |
| `founding-confirmed` | The issuer creates a customer again that another jurisdiction serves. | `BootstrapTest.falseConfirmationGivesCustomerNoSecondHome` |
| `--bootstrap` on all nodes | A second cluster creates a used id. | `BootstrapTest.bootstrapOfAllNodesOnEmptyVolumesFoundsNoSecondCluster` |
| `--highest-recovery` | A discarded disk stops a healthy node. | `RepeatedIncarnationTest.rejectsDiskOfDiscardedHistoryAboveAttestedIncarnation` |
| None: 0.3.0 assumed that there was no lost recovery | The same, if the discarded recovery has the same number and a later clock. | `RepeatedIncarnationTest.rejectsDiskOfDiscardedHistoryWithSameIncarnationAndLaterRecoveryId` |

The last test gives the present code the numbers that 0.3.0 would select. It does not run that release.

**Cause.** Domicile asks for a statement only where no reachable disk has the fact.

**No fix is possible for the receipts and for `--bootstrap`.** Every reachable disk and every input is the same as in a history in which the statement is true, and in which the command must succeed.

**The others have designs that were not built.** A confirmed founding could search the other jurisdictions for its ids, as a recovery does; that finds nothing if their disks are lost too.
A [history id with its ancestors](../recovery-attestation.md) would tell a discarded disk from a newer one, but only for recoveries that store it, so not for those of 0.3.0.
