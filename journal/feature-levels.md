# Rolling upgrades, added jurisdictions and addresses

**Problem.** Every release needed all nodes stopped. Handshakes demanded equal versions, an open raised file versions, JSON refused unknown fields, and a
replica silently skipped an unknown field of an entry. The list of jurisdictions was fixed, and a new address needed a new node with a full copy.

## One mechanism

A level and an added jurisdiction are the same problem: every node must have something before any node uses it. So both are a `FeatureSet`, and one procedure
(`FeatureRollout`) makes a set required in every map, waits until every node has stored that, and then makes it active. Both sets merge by union.

| Question | Options | Choice |
|---|---|---|
| Phases | One; two | Two. With one, a node that is downgraded after the check keeps its links, and gets a new entry. `RollingUpgradeTest` plants that. |
| A node that loses its disk after its answer | Close the links to older nodes when a level is stored; demand two consecutive surveys | Two surveys. Closing would reset every link at once, since all were opened at the old level, and could cause elections. One survey is the second planted bug. |
| What peers compare | The supported level; the stored required set | The stored set. A new release on an empty disk could otherwise log a new entry, crash, and be rolled back. |
| Who raises a map | Any node that hears of the level; only its own jurisdiction | Its own. Otherwise one operator could stop the nodes of another jurisdiction. Activation needs the requirement in all maps. |
| Witnesses | Store them in each map; derive them from the jurisdictions that existed at its creation | Derive them. The list is append-only, so the result is the same, and a restored map cannot lose them. |
| Whom a recovery asks | The enabled jurisdictions; all listed ones | All listed. A restored map cannot know that one was enabled. The price is that a recovery waits for a jurisdiction that has not started yet. |
| The gated feature | Transactions or the feed; added jurisdictions | Jurisdictions. Otherwise a cluster from 0.3.0 would need a further step for the main features, although it has no way back anyway. |

## What failed

**The first design also compared features at the border, and that hid rollbacks.** A jurisdiction whose disks were all restored to before `enable` had its
border links refused. So its witnesses could not report the rollback, and after 2.5 s it served its old state. `AddedJurisdictionTest` found that before it was
released. Border links now have no such check: the witnesses distrust the disks, and the survey of `region recover` brings the features back.

**A guard for `node set-address` was dropped.** It demanded a live quorum in the other regions. But the command already refuses a node that answers, so it can
take nothing down, and the guard would have blocked the repair of two nodes that had both moved.

**A survey took a handover for an outage.** Just after the last restart, `upgrade status` once reported that a jurisdiction did not serve. Its catalog had no leader in that survey,
probably during a handover. The commands now repeat such a survey for 10 s.

**An only founder has no witnessed erasures from before its first addition.** So a serving added jurisdiction proves nothing about them, and the recovery still
asks for receipts or audit logs.

## What else would have stopped two releases

| Obstacle | Now |
|---|---|
| Equal handshake versions | They are frozen, and `ProjectVersionIT` pins them. Levels take their place. |
| The command line refused unknown fields in answers, and nodes in history entries | Both skip them. Maps stay strict, because a map that is stored without a field is another map with the same version. |
| An old node could not parse the map that would tell it to stop | The handshake carries the features, and omits the maps. |
| A client failed on a region of an unknown jurisdiction | It adopts added jurisdictions for its results. |
| Unknown messages close a link; an open raises file versions | Unchanged. Only the later release can avoid them, by the rules in `CONTRIBUTING.md`. |

## Limits of the tests

No second release exists. `RollingUpgradeIT` therefore builds this source without level 1, with its JSON fields unknown. Both builds have the same log, store and
messages, so no test has yet migrated a file format at `finalize`. The simulator marks a value in place of a new entry field.
