# Roles `reader` and `operator`

**Problem.** A warehouse needed role `app`, so its certificate could change a balance. Operating a cluster needed `admin`, which reads every record.

**Design.** Each request needs one permission, and each role lists its permissions. The switch from commands to permissions has no default. It used to
default to the operators' permission, which would have given a new command with contents to `operator`.

| Question | Options | Choice |
|---|---|---|
| Relayed requests | One bit "admin", as before; the role's name | The name. With the bit, a relayed operator became role `node` at the leader. |
| Listing | Refuse it; remove the ids | Remove the ids. `region recover` must list all customers to find partial transactions, and it needs only digests. HTTP refuses it, since the gateway lists as role `node`. |
| A reader's traffic | Let the home follow; keep the home | Keep it. A re-home is a write, and a nightly scan would move every customer to the warehouse's region. |
| `customer restore` | `operator`; `admin` | `admin`, because it writes contents. |
| Credentials with `--dir` | The least role that suffices; the role of 0.3.0 if its key is there | The latter, so that audit logs and revocations keep their names. |

**Limits.** An operator receives the cluster secret, which it needs to address a customer by id. So it can confirm a guessed id, and, by `idempotency_mismatch` of a
re-home or move, a guessed idempotency key.

**Tests.** `RoleTest` sends every request with every role to every port, and searches an operator's responses for contents. `RolesIT` runs the command line.
