# A node with one cut link reported that its jurisdiction did not serve

**Found by** a model that tested the operator's tools.

**Symptom.** `eu-1` could not connect to `eu-2`. Requests succeeded, and its `status` listed the groups that `eu-2` led as leaderless.

**Cause.** A leadership counted only with the leader's own report, and a node relays requests but not its survey.

**Fix.** A voter reports the node of its leader while messages pass both ways. If that leader has no report, the voter's counts for both. A leader that has just died looks the
same for 400 ms, so a node then repeats its survey after 1 s. The node behind the link is still listed as `unreachable`.

**Test.** `CutLinkStatusIT`.

**Cost.** An optional field in `GroupStatus`, and 1 s for each survey beside a cut link.

## Open: the groups do not return

A node that restarts behind a cut link does not lead all its groups again. Their leader is at the other end of that link, and hands a group only to a replica that it
reaches. The third voter supports that leader, so the home cannot win an election. A fix needs two transfers, and heartbeats that say whom the third voter reaches. It was not built.
`FailbackTest.nodeTakesItsGroupsFromLeaderBehindCutLink` is expected to fail.
