# A restart forgot that a bootstrap had been refused after the upgrade

**Found by** a model that tested upgrades, on real processes. Its script was lost, so the trigger below is derived from its summary and the code.

**Symptom.** `eu` lost its three disks at the upgrade from 0.2.0, and its second `--bootstrap` was refused. Both witnesses of one node then lost their
disks, and `eu` restarted. It was founded again, empty. A customer who had moved to `us` was created again, and both homes acknowledged writes.

**Cause.** A regression of [an earlier fix](upgrade-blocks-unformed-jurisdiction.md). Before it, a witness's record of 0.2.0 made the new disk untrusted,
which is durable. After it, the bootstrap waits if witnesses name another disk of all three nodes, and each node kept that answer only in memory.

**Fix.** The node stores the answer in its `Lineage`, and an untrusted start inherits it. The condition itself is unchanged, and distrusts no disk.
The other answer of a witness, that another disk had state, already makes a bootstrapped disk durably untrusted.

**Tests.** In `BootstrapTest`: `refusalAfterUpgradeSurvivesLossOfWitnesses` and `jurisdictionThatNeverFormedBeforeUpgradeFormsAfterLossOfWitnesses`.
On real processes, `eu` now keeps answering 503, as it did before the fix if the witnesses kept their disks.

**Cost.** One field, and at most one more log record per shard and disk.

## The witnesses lose their disks before they have answered

If both witnesses of a node lose their disks before its present disk has asked them, the jurisdiction was still founded again. On real processes the
customer then had two homes.

The remaining records name another disk of two nodes, and none of the third. They are the same if only those two had started under 0.2.0,
and the third one's witnesses were replaced. So no rule on the witnesses' records can refuse the first case and allow the second.

**Attempts.** Refusing if any node has such a record made the test pass, and failed all three cases of `jurisdictionThatNeverFormedBeforeUpgrade*`.
Counting a witness on a replaced disk as a refusal was rejected on paper, because it blocks the second case above for good.
A customer who has moved abroad does prove that the jurisdiction had formed. Finding one needs a query of every foreign partition before each bootstrap, which was not built.

**Fix.** Both rejected rules now apply, and the operator ends the refusal with the file `founding-confirmed`. Unlike an option, it disappears with the
volume, and it counts only after a refusal on the same disk (`OperatorConfirmation`). A mandatory founding command would have broken every documented deployment.

The first design asked only if all witnesses answer from replaced disks. That misses two jurisdictions that are bootstrapped again together, whose new disks look
like first disks to each other. So the witnesses of one jurisdiction suffice.

**Limit.** If every jurisdiction is bootstrapped on empty volumes, or there is only one, the result is a new, empty cluster.

**Tests.** `FoundingIT`, and in `BootstrapTest`: `jurisdictionWhoseWitnessesLostTheirDisksCreatesNoPartition`, `twoLostJurisdictionsDoNotConfirmEachOther` and
`confirmationOverridesNoWitnessThatRemembersState`. The cases of `jurisdictionThatNeverFormedBeforeUpgrade*` now require the refusal, and then confirm.

**Cost.** One field in the witness's reply, and one in the bootstrap reply.
