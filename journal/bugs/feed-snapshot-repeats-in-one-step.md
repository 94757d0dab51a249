# A shard repeats a feed snapshot until its memory ends

**Symptom.** In one of 200 seeds, one step of `PageWriter.writeResident` wrote 25 million events.

**Cause.** After a snapshot as of the window's last change, the writer followed the journal again from that change. If it then found no successor, although a
lookup beyond the window did, it took the same snapshot. A trial read can see that, since records that are not in memory appear to be missing. A replay of
seed 164 at `ac280ac9` showed these two lookups. A snapshot without records was charged no bytes, so the page never filled.

**Fix.** Such a snapshot ends the customer's window, and every snapshot page is charged. `FeedTest.endsTrialWhoseLookupsDisagree`
repeats each trial with other missing keys, and fails without both changes.
