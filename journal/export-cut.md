# Exporting one state of many customers

## Problem

`export` read each customer at another time, so its output could have [half of a transfer](bugs/export-halves-transfer.md). The store keeps no old versions, and an export must hold no write back.

## Options

| Option | Result |
|---|---|
| Read all customers again until two rounds are equal | Found no cut at 81 transfers/s among 100 customers. |
| Refuse without a backup or a feed | Also refuses idle customers, as in every migration. Not built. |
| Check the versions after the export | A pipe has passed half a transfer on by then. Not built. |
| Roll each customer forward with the feed | The whole output must be stored first, the export must end within the retention, and its events lack the idempotency keys of their writes. Not built. |
| Read everything from the backup | `backup export` does. It needs an agent and role `admin`, even if nothing changes. |
| Note the versions first, and read only the changed customers from the backup | Built. |

## Why it is a cut

A customer with the same version in both passes had it at every moment between the passes, and a read waits for the customer's lock. A version from a lagging replica only makes a customer look changed.
Between the passes, the command waits until the backup's restore point covers every acknowledged write. No later commit can get an earlier time, so the unchanged customers have the state of that restore point too.
`--all` lists the customers again in its second pass, since one who was created during the first can be a payee.

## Cost

One more read per named customer, or one more listing: [about 10% of the time](import-receipts.md#measurements), in noisy runs. With an agent, the command waits for a restore point.
Without a backup, any write rejects its customer, also one that belongs to no transaction across customers. The versions are not in the checkpoint, so a resumed export is no cut.

## Measurements

Three local nodes, an agent and the commands shared ten cores. `export --all` wrote 20,000 customers of five records. The load was a loop of `import --overwrite` of all of them. Each figure is one run.

| Load | `--separate-states`, s | One state, s |
|---|---|---|
| None | 4.6 | 4.9 |
| The loop | 2.9 | 8.6, 9.2 |
