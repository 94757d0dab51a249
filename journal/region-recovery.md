# Recovery after two regions lose state

## Problem

Untrusted replicas could elect a leader with all three votes. The rule was meant for three copied directories that had lost
nothing, but a replica cannot know that. Three restored directories served an old state, with customers who had since left.
`region recover` handled only two empty disks, and asked no other jurisdiction.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Whose state survives? | The named region's alone, with the others wiped. Or the newest log of each group, plus a merge of all stores. | The second. The first is simpler, but loses acknowledged writes that are on a disk, for example after a copy of all three directories. |
| Where is "must not serve yet" stored? | In the operator's command, in a local record, or in the log. | A flag in the membership, which every first entry of a term and every log base already carry. It survives crashes and changes of leader. |
| What orders two facts about a customer? | Epochs, or move attempts. | Attempts. A staged or aborted copy also proves where the customer was, and has no epoch of its own. Each header yields one fact (`Location`), and the highest wins. |
| How do versions avoid reuse? | Add a constant; a floor that is applied on the request path; a floor that is written once per customer. | The last. A constant repeats after two restores of one snapshot. The change per customer is needed anyway: it makes a replica that lacks a store-only state find a gap. |
| Who numbers the incarnation? | The wall clock, or the highest number anywhere plus one. | The second. Attempts have nine digits, so the floor must be a small multiple. |
| A disk from before the recovery returns. | Erase it, or stop. | Stop. After a second restore of one backup, all three disks are such disks, and an automatic erasure would destroy the only copy. |
| A move from here was undecided. | Resume or abort. | Abort, unless the destination has a complete copy with a higher version. The destination can hold a stream of a lost term and would refuse every lower one. |

The order has two steps because of the sixth row: a shard must be able to tell "my order has not arrived yet" from "I was not
part of this recovery".

## Wrong guesses, found by reasoning or by the simulator

- A jurisdiction with no header for a customer stored none if another one was the issuer. In a chain of moves it must still
  acknowledge the first move, and hints lead through it. One of the first 671 seeds found the stuck move.
- A restored log can end with a commit that never took effect, so a destination that is still staging revokes it. That is
  wrong if the destination is being recovered too: it turned a finished move into an aborted one (1 of 2,500 seeds).
- A move that begins between the answers of its two ends looks as if the recovering jurisdiction had been its source.
  Claiming it would let a later move report `done` too early, so a claim must appear in two rounds.
- Any border message could tell a jurisdiction that its incarnation was obsolete. One malformed frame would then have
  stopped it. Only a witness's answer to the current session can now.
- The first disasters struck at random times: 44 of them reconciled one departure. Striking just after a step of a move gave
  407 in 1,741.

## The first 100,000 seeds

At 9bf5895, 12 failed. One was a fault of the byte search. The checker reported the others as lack of progress, but the last
two causes could have given a customer two homes.

| Seeds | Cause | Fix |
|---|---|---|
| 42208, 54815, 90000, 94343 | A run was interrupted after it had started the incarnation on shard 1 of every node and on no shard 0. The next run called all three disks outdated, and advised emptying them. | Only replicas of one group are compared, and the run waits for them. |
| 52572, 53932 | A restored or damaged node had an old record of a healthy peer, and declared that peer's disk old. One fault became two. | Such a record convicts only a lower position in the same lineage, or an ancestor. |
| 56280, 77857 | A first holder that started late took entries before it learned that it was one, and recovered like a lost disk. | It takes none until it knows. |
| 94748 | Two jurisdictions were rolled back, so move 1 was unfinished again while move 3 was done. Nothing ever settled move 3. | A finished move settles. |
| 84497 | An answer was applied after its sender had itself been rolled back and recovered. | A new foreign incarnation restarts the page. |
| 27657 | Of two jurisdictions that recovered at once, the wrong one claimed a move without a known source. The issuer took that move as proof of a foreign issuer, and stored no tombstone. | A reconstructed move proves no creation. |

## A disaster in every run

60,000 seeds at 3402166, with a disaster wherever one is allowed and a second one in 70% of those, had 30 failures.

| Count | Cause | Fix |
|---|---|---|
| 3 | A destination had logged a chunk without committing it, and the source lost the move. No abort ever covered those bytes. | Discarding such an entry truncates the log on disk. |
| 2 | A restored log held an uncommitted move, and another move had taken its attempt. The real destination kept its staged copy. | The destination that has a copy wins. |
| 1 | A third jurisdiction had copied a commit that was then revoked, so the hints formed a loop. | A copied hint does not prove an arrival. |
| 1 | A shared probe of a client waited for a sequence number of the lost history. | A new incarnation resets it. |
| 15 | The erasing jurisdiction and the one before it were both restored, and the customer was back in the earlier one. | A documented limit. The checker now exempts this case. |
| 8 | Faults of the simulator: a snapshot of a stalled, empty disk, and a version check across a lost creation. | |

## Entries that the lost history had discarded

A restored log can end with an entry that a later leader replaced. The recovery commits it. That caused three of these five.

| Seed | Cause | Fix |
|---|---|---|
| 10839 | Revoking such a commit also cancelled the activation of a later prepared copy. The source reported the customer as lost, and gave no hint. | The later copy wins. |
| 42100 | Such a commit activated a prepared copy without floors, although the lost history had issued a higher version. | A commit whose destination is still prepared carries the incarnation. |
| 139899, with a disaster in every run | Such an erasure had the attempt of a real move. The destination kept its staged copy after the receipt. | The move is aborted, and the erasure repeated after it. If the customer has arrived there, the erasure is dropped. |
| 55538 | The erasing jurisdiction was restored to a prepared copy, which its restored source then activated. | A repeated erasure covers that copy, unless the customer is resident elsewhere. |
| 86925 | We suspected a restored peer's outdated record. But the node had really been rolled back, and its only witness was cut off for 10 s. The simulator restored a second region meanwhile. | The simulator counts an undetected rollback as not recovered. |

At 69e4b63, 32,000 seeds with a disaster wherever one is allowed all passed.

## Not covered

For the first two items, see the [later attempt](bugs/recovery-commits-erasure-under-lost-hold.md).

- A discarded erasure is recognized only while another jurisdiction has a copy or an arrival with its attempt. If the lost
  history went on to later attempts, the tombstone stays. No seed has reached this.
- An arrival does not record its source. If two jurisdictions recover at once, either can claim a move that neither
  remembers, and its receipt then lists the claimant's disks. The real source erases its copy when it reconciles.
- Two rolled-back nodes that served before any witness answered have forked the history. A recovery that combines both sides
  can stop at conflicting entries. The runbook says to empty one side.
- Random runs do not combine a lossy disaster with changes of membership. They do combine those with copied directories.
- The lost customers are reported by the process that found them and in its log, not by a replicated list.
- The duration at full size was not measured. It is at least one log entry per customer and group.

## Witnessed erasures

An erasure crossed no border, so a recovery from old copies brought the customer back unless the operator had its receipt.

| Option | Result |
|---|---|
| The witness shard keeps digests in its log, like disk positions | Rejected by reasoning: every checkpoint would copy a list that only grows, and one lost disk would lose it. |
| `done` waits for a witness | Rejected: an erasure would depend on another jurisdiction. |
| A mark in the customer's header abroad, sent until one jurisdiction has committed it | Chosen. It is replicated, moves with its partition, and the inventory already pages through headers. It costs one header per erasure in every jurisdiction. |

The mark changes neither residence nor hint, so only a recovery sees it. A third jurisdiction's mark erases a customer only where
some jurisdiction still has a location for it. Otherwise each recovery would create a tombstone for every erasure ever made abroad.

## A restart after a recovery

After a restart, a replica's commit index is that of its last checkpoint, which can lie inside a finished reconciliation. We first
excused such a replica only if a leader had finished, which left out the time before the election. Now only a leader whose log
lacks the finishing entry makes a run necessary. Two trusted regions always elect one.

## Special cases of the protocol

The [manual](../docs/architecture.md#empty-old-and-damaged-disks) states the invariants. These are the cases that keep them.

### Witnesses and founding

A peer stores a shard's durable position within 100 ms, with the disks that the node used before. A disk that
recovers after its return learns which history it has ended, for the peers that missed this. Each shard also reports its position to
two **witnesses** abroad. A start waits for every peer, and unless all of them are trusted, for every present and former witness.
It waits at most 2.5 s. A witness also refuses the `--bootstrap` of a node whose earlier disk had data, so a node creates a
partition only after the witnesses of all three nodes have answered. Another node of each of its partitions stores that answer first,
so the jurisdiction still forms if one disk is lost meanwhile. The operator must confirm the bootstrap if all witnesses in one jurisdiction answer
from replaced disks, or if a record from 0.2.0 or earlier names another disk of any of the three nodes, since it does not say whether that disk had data.
Each node stores the latter answer, in case the witness loses its disk.

Files of release 0.1.0 whose metadata a tool has changed look like a restore over the same files. Their replica is **unverified** at the upgrade:
until it has a leader's log, its vote counts only if all voters agree, and none is distrusted.

### Steps 3 to 5 of a recovery

3. Each affected group elects the participant with the newest log, by the votes of all. Its first entry installs the plan's voters
   and marks the group as reconciling, in which state it serves nothing. That entry replaces an uncommitted erasure or departure
   if another log has a later change of the customer's records. A cutover that no second voter has logged, and that no later entry
   confirms, removes no records: step 5 decides that move by what its destination has. If a learner asks for votes, only a later entry counts.
4. The leader merges the other participants' stores and closes the gaps of lost entries. A replica keeps its intact copy of a customer if
   every newer one is damaged. Both mark the header with the last intact sequence number. A surviving write on top of that mark quarantines
   the customer; otherwise the leader removes the mark by a change before it serves the customer.
5. It pages through the other jurisdictions' records of moved and erased customers, and logs one change per customer. That change raises
   the version, epoch and attempt to 10^13, 10^9 and 10^6 times the incarnation, each with an offset from the wall clock. It also reconstructs
   the unfinished moves from here, and stores the digests of erasures abroad again.
