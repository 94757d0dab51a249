# The web console: nine regions on one page

Problem: an admin certificate is valid in one jurisdiction, the border protocol carries no status, and browsers make client
certificates awkward.

| Option | Verdict |
|---|---|
| A node collects foreign status over the border | Not built: one jurisdiction's admin would see the others, and the border protocol would grow. |
| The page calls all nodes with three browser certificates | Not built: it needs CORS on the API port, and three imports before the first view. |
| Each node serves its own jurisdiction to an admin certificate | Built. |
| `domicile console` serves the same page on loopback, behind a 128-bit token, with one client per jurisdiction | Built. It has no more access than `status`. |

What the first version got wrong, seen in Chromium at 4,000 operations/s and in `ConsoleIT`:

- p99 alone, from one in 61 requests, was a square wave. The median is now the solid line.
- Unfinished moves pushed the receipts out of view, so they have separate lists.
- With two regions down it showed 0 unfinished moves, because only leaders report them. It now shows "unknown".
- It asked once for the result of a move that had left the list, and `ConsoleIT` never saw a receipt for a move that was
  done. It now asks at every sample until it has the result.

## One source for the verdicts

The page had health rules of its own, and showed a full disk in green. Now a node computes the health, and the page prints it.
A node that is cut off sees a jurisdiction without a quorum, so the command line prefers an answer that says "serving".
Changes still went to the first node, so `cert revoke` failed after 15 s while that one was cut off. They now go to the node
that a status request selects (`AdminFailoverIT`).

Seen in Chromium with 500 operations/s, which the page showed as 499:

- With two regions paused, each sample waited 3 s for the other nodes' connect timeouts, and the page alternated with
  "No current data". Once one node has answered, the others now get 500 ms.
- When the answering node was paused, the takeover was missing from the events, because a change of that node dropped the
  counters' increase. Only the rates have a gap now.
