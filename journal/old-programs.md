# Refusing programs before 0.5.0

**Problem.** Several open bugs needed a node or a client of 0.3.0 or 0.4.0. In one, a keyed transaction paid twice if a client of 0.4.0 repeated it with its
parts in another order. Fallbacks for those programs were spread over the handshake, the deduplication, the recovery and the backup agent.

**Options.** Raising the handshake's format version would also refuse 0.5.0, which must run beside this release. So each refusal needs a field that
0.5.0 already sends. The schemas of the releases gave these:

| Program | What 0.5.0 sends and it does not | Refused at |
|---|---|---|
| A node that opens a link | A supported level of 2 in `Hello.features` | The handshake |
| A node that accepts a client or a map exchange | `Welcome.maps` or `accepts_short_fragments`; a supported level of 2 | The handshake |
| A client of 0.3.0 | `Hello.accepts_frame_interval` | The handshake |
| A client of 0.4.0 | Nothing in the handshake. `TransactionPart.marker` in a keyed transaction. | That request |
| An agent of 0.4.0 | Nothing in the handshake. `ReadChanges.includes_links`. | That request |

A client now sends its supported level, so a later release can refuse it in the handshake.

**Wrong guesses.**

- The plan was to refuse every client of 0.4.0. Its hello is the same as that of 0.5.0, byte for byte. Only the request that could pay twice differs.
- `PartOrderCheck` looked like a fallback for 0.4.0. It also finds a key that an import has stored, since exports have no markers, and results of 0.4.0 outlive the upgrade. It stays,
  without its cases for old leaders.
- Refusing the old agent's erasure polls would hide the cause, because that agent ignores their failures. It logs the failure of a feed request, and its polls report that as its problem.

**What stays.** The level checks, since a cluster of 0.5.0 can be at level 1. The flags that nodes of 0.5.0 read. The handling of a repository that lists no parts, which
restores and seeds treat as unproven. The bugs that stored results, repositories and disks of earlier releases can cause.

The requests are refused in the server, not in `core`, so the simulator can still store what a client of 0.4.0 has stored. `OldProgramsIT` runs the released programs.
