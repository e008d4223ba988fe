# The round's last fault runs, and its cost

All ran once, at 90362b48, while the tests loaded the same machine. The seeds were chosen beforehand.

## Tortures

Each had `--for 2m --rate 40`. None of these seeds ran at the full rate.

| Flags | Seeds | Result |
|---|---|---|
| `--hubs 3 --apart --districts --mirrors 2` | 55001, 55005 | Every promise kept |
| | 55009 | `shut-out` 2: a hub answered 404 to a request for a photo, and to hiding it. Not traced |
| `--hubs 3 --shared --detours` | 55002, 55006, 55010 | Every promise kept |
| `--hubs 3 --mirrors 2` | 55003, 55011 | Every promise kept |
| | 55007 | `ids` 7: revisions say that cloudlets forgot earlier rankings, though nobody touched their folders. Not traced |
| `--districts` | 55004, 55008, 55012 | Every promise kept |

## The recorder

Each had 200 s, districts, carrying and corrections, and [the reviewed checker](recorder-runs.md). None lost a report or had a wrong score, but only one kept every promise. No cause is traced.

| Hubs | Seed | Breaches |
|---|---|---|
| 1 | 4911 | A call is acknowledged and not closed. Another lacks `conflict` |
| 1 | 4912 | None |
| 1 | 4913 | A call is acknowledged and not open |
| 3 | 4921 | Staff assigned a closed call at a site that had only its caller's withdrawal. The hubs' row has that decision, and stayed closed |
| 3 | 4922 | One row of `last_known` |
| 3 | 4923 | The cluster had not settled when the run stopped waiting |

**Later, the row of `last_known`.** The record of 4922 was not kept, so that row cannot be traced. The check that failed went by the later, complete revision: it asked for a row for any heavy event of that one. An event that is heavy only by a missing cloudlet's *new* reports fails it, though no hub can know of those.
That check has since been joined by two that go by the shares which the missing cloudlets had. Seed 4922 ran again under all three, for 200 s with three hubs, districts and mirrors, and none of its 56,397 checks failed. Neither had 3,000 earlier checks of such rows. So the check is the likely cause, which is not proved.

## The daily case against 2a105fa

Seed 5501 ran three times for each build, alternately, on 32 idle cores (`--epoch 15s --warmup 2 --photo-share 0`). Every ranking was right.

| What | 2a105fa | 90362b48 |
|---|---|---|
| The ranking under load | 0.92 to 1.85 s | 1.04 to 1.28 s |
| The last ranking | 0.61 to 0.88 s | 0.59 to 0.67 s |
| A receipt, median | 132 to 168 ms | 195 to 228 ms |
| Bytes per cloudlet and epoch | 11.2 to 12.8 KB | 10.5 to 10.9 KB |
| The hub's CPU an epoch | 13.4 to 15.5 s | 14.4 to 15.4 s |
