# Old disks in the simulator

The simulator took only atomic copies, never returned to a replaced disk, and skipped an unflagged rollback if a peer had restarted
or was down. So it missed four ways to lose writes.

It now copies file by file, empties or rolls back one store, and alternates between two disks. `LaterStateObservers` finds from the
delivered frames who has seen a later state. An old disk reaches only a lagging peer and one such observer, which may have restarted
and may answer late. With these faults, the core of 0.2.0 failed 7 of seeds 1 to 400.

- Four early failures of the new code were the injector's: it never retired a disk that it had swapped out.
- No new fault starts in any jurisdiction during a detection, since a time jump or a border fault anywhere can break the assumption.
- Two cases of `TakeoverBalanceTest` passed only because one survivor happened to campaign first, and the new records changed that
  timing. They now force that order, and a new case covers simultaneous campaigns.
