# Testing an upgrade from the first release

## Problem

Data of `e201a4f` must open in every later version, in place and without an operator. No test checked that.

## Options

| Option | Result |
|---|---|
| A committed fixture | Not built. A copy is distrusted, so it would test `region recover`. Its keys expire in a day and its certificates in two years. |
| Build the release from the history, and write the data at each run | Chosen: `UpgradeIT`. It took 108 s on a busy 32-core machine, with the build cached. It needs a full clone and a JDK 25. |

Two `eu` nodes must serve before the third starts, which shows that their disks are trusted without reading a log
message. A byte search asserts that one marker is only in the stores and another only in the logs before the upgrade.

## Wrong guesses

To get records into the release's store, neither a restart nor 24 erasures worked: the marker stayed in the log for two
minutes. Writing 64 MiB to the customer's shard does.

On a slow machine, the test failed because the payer's home had changed from `eu-2` to `eu-1`. That was correct: all its
requests had come from `eu-1` for 30 s. The test now pins the payer, and still compares every home.
