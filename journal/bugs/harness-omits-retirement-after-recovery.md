# The fault harness did not retire the disks that a recovery listed

**Found by** a run of `bin/fault-test --duration 1800 --seed 1051766554 --customers 48 --nodes-per-region 2 --membership` at `820d1aaf`.

**Symptom.** It **failed** with 248 `liveness` violations and 3 of `unexpected_error`, and no others. Drains and moves waited for disk 0. Its logs were lost.

**Cause.** A mistake of the harness. Since `44650404`, a recovery from copies creates [placeholders](recovery-forgets-replacement-disk.md), and the runbook
ends with `disk retire` for each. The harness's recovery is six minutes older (`c5021262`) and lacked that step. `bin/test` does not run `--membership`.
Our first guess, `4549ad07` and `fa615ac3`, named later commits.

The same command at `fc4a5db3` had an `unexpected_error` at 878 s: `node drain --wait` timed out on "its replaced disk 0000000000000000 to be retired", which ends
that jurisdiction's injector. There are three injectors, so this probably explains the three errors. `status` printed the command for each placeholder.
After that command was run by hand, the drain finished. We then stopped the run.

**Fix.** After the faults that follow a recovery, the harness retires exactly the disks in `disks_to_retire`. No limit, draw, workload or check changed, and the files
of a retired disk are still searched. The runbook now says that a drain waits too.

**Test.** `MembershipOperatorIT`. Without the fix, its first erasure waits for disk 0 of three nodes.

**Cost.** The test took 97 s on six cores, and each retirement about 0.5 s.

The test's second recovery also listed the real disk of the node that had just been drained and removed. That is one needless command for the operator, and was not changed.

## The same command afterwards

At `920140b8` it ran once, to its end, and **failed** with 3 `write_stall` violations and no others. It had 6 recoveries, 11 drains, 3 region replacements, 50 retirements,
1,956 finished moves, 361 erasures and 310,834 successful transactions. It was not repeated, so this command has no passing run.

The three writes succeeded after 5,001, 5,056 and 5,259 ms. All ended in the first 9 s of the load, before any recovery. In those seconds the client's own timeout of
4.5 s came up to 1.2 s late. The likely cause is a lack of CPU time: the run had six shared cores, and the manual asks for about eight. In a separate start
that we stopped after measuring, the one thread that runs all 18 clients ran for 0.5 s of the first 6 s of faults, and waited 5.5 s for a core.
A call's timeout starts when that thread takes it, so it does not count the wait before. We changed neither the client nor the limit.

In both, the proxy's thread had one of the six cores to itself. In the run at `fc4a5db3` it had none: it ran for 175 s and waited for 321 s, about 900 connections queued
at one of its ports, and handshakes timed out. `eu` had a `liveness` violation at 259 s, and two recoveries finished only after we had raised the harness's priority.
