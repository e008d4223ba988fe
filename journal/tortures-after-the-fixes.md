# The tortures after the round's fixes

Every run is listed, in order. Each had `--for 2m`, on nine cores. One run needs about three, also while its calls drain. Running more than three was a mistake, made here again.
The judge grew [stricter](checks-that-can-fail.md) meanwhile.

| Seed | Flags | Result | Traced to |
|---|---|---|---|
| 7, 47006, 47010 | as below | Stopped | The machine was suspended for 96 s. 47010's upgrade needed a 7.7 MB patch, since the builds were unstripped |
| 7 | `--hubs 3 --mirrors 2` | `moment` 386, `asked` 147, `ruled` 1, `on-time` 14 | The wall clock gained 0.5 to 0.8 s on three clusters at once. For `ruled`, the judge compared a hub's time with its own |
| 47006 | `--hubs 3 --shared --detours` | `moment` 520, `asked` 87, `fixed` 1, `ids` 1, `on-time` 15 | That clock. `fixed` was [crest](bugs/bug-accepted-loss-revises-in-vain.md) |
| 47008 | `--hubs 3 --apart --districts --mirrors 2` | `moment` 602, `asked` 141, `ids` 3, `revised` 1, `on-time` 1 | That clock, and delays |
| 47007 | `--hubs 3 --shared --detours` | `on-time` 4, up to 12.8 s | Delays: half the fleet was in rain just after a failover |
| 47002 | none | `on-time` 1, of 7.4 s | Delays: the fleet restarted just after its only hub |
| 47009 | `--hubs 3 --apart --districts --mirrors 2` | `counted` 6, `recovers` 1, `ids` 1, and 74 of `on-time`, `rejoins`, `revised` and `asked` | Eleven clusters shared the cores. The hubs never caught up |
| 47004 | `--hubs 3 --districts` | `counted` 3, `recovers` 1, and 82 of those four | The same |
| 47010 | `--hubs 3 --apart --next` | `recovers` 4, `exact` 3, `called` 1 | See below. For `exact`, the torture exported from a cloudlet that it was restarting |
| 47006 | as above | `on-time` 5, up to 21 s, `ids` 1 | Delays |
| 7 | as above | **Every promise kept** | |
| 47008 | as above | `called` 24, `counted` 4, `on-time` 24, `rejoins` 4, `revised` 2 | Eight calls were each in two rows of their phone, which was [the judge](bugs/bug-judge-counts-a-plea-that-kin-show.md). The hubs' log shows the uncounted epoch complete two minutes after the run had stopped waiting, 12.5 minutes late. Five lighter clusters ran beside it |

47001, 47003, 47005 and 47011 were not run. The rest had `--rate 40`, which fills no link for long, and takes about five minutes.

| Seed | Flags | Result |
|---|---|---|
| 54001 | `--hubs 3 --apart --districts --mirrors 2` | Every promise kept |
| 54002 | `--hubs 3 --shared --detours --mirrors 2` | Every promise kept |
| 54003 | `--hubs 3 --mirrors 2` | Every promise kept |
| 54004 | `--hubs 3 --apart --mirrors 2` | `on-time` 11, `asked` 1. The machine's disk stalled for about a minute, in this run and the next two |
| 54005 | `--districts` | `on-time` 5 |
| 54006 | `--hubs 3 --apart --districts` | `on-time` 3. `counted` 1 was [crest](bugs/bug-restore-forgets-owed-reports.md) |
| 54006 | the same, after that fix | Every promise kept |
| 54007 | `--hubs 3 --apart --districts --mirrors 2` | `called` 3: staff at a cut-off cloudlet closed a call, and the caller's word at another cloudlet, which they had not seen, left it closed. That has since been fixed, and the seed has not run again |

## The runs at 12cae5ee

- Seed 7's `ruled` was [crest](bugs/bug-faded-crowd-holds-back-a-return.md).
- 47008's `saved` came from stopping it. The record had none of the lines that explain carried reports.
- `counted` did not come again with seeds 7 and 47006. It came in 47004 and 47009, also on overloaded cores. The torture stops waiting once the epochs that are owed have not grown fewer for two minutes.
  Both old runs had a restore and accepted losses, so [that bug](bugs/bug-restore-forgets-owed-reports.md) is not ruled out.

## What remains

- **Delays.** With 5 s epochs and full links, each cloudlet that leaves a step costs another exchange, and a cloudlet can be too late with its moves, which breaks `ids`. That is `short-epochs-fall-behind`. No fix was tried.
- **47010 cannot pass with these builds.** Stripped, their patch is 229 kB. A link of 12,000 bytes has 4,000 an epoch for it, so it needs five minutes, and the torture allows four. Calls go first, so it took 14, and the audit did not end either.
  The switch then fell into the last reading of the calls, which broke `called`. `TestTimedUpgrade` upgrades over such links, with builds that differ less.

## At e8c464b0

Three ran at a time on nine cores, while the tests loaded the other cores and the disk.

| Seed | Flags | Result |
|---|---|---|
| 47001 | `--hubs 3 --mirrors 2` | `on-time` 2, `asked` 1 |
| 47003 | none | `on-time` 1, `asked` 5 |
| 47004 | `--hubs 3 --districts` | `on-time` 2, up to 5.4 s. `called` 30, which fit the judge's mistake about rows of one device, since mended. `exact` 1: a district left out an event that [tied with its last row](bugs/bug-faded-event-loses-a-tie.md) |
| 47005 | `--hubs 3 --districts` | **Every promise kept** |
| 47011 | `--hubs 3 --apart --districts --mirrors 2` | `revised` 1 |
| 54007 | the same, at `--rate 40` | `fixed` 1: a revision dropped a cloned cloudlet. That is fixed, and the seed was not run again |

At 2c4be35a, 184 of the 185 scripts that show a bug at 2a105fa were right. `upkeep/away_cloudlet_runs_cancelled_release` could not run, since its staging took over 70 s on the loaded machine.
That script's stripped build fits the disk that is meant to be too small. It passes with an unstripped one.

## At 537fd44b and 97e4557e

The judge caught all 22 planted bugs at 537fd44b. These ran at 97e4557e, three at a time on nine cores of a loaded machine.

| Seed | Result |
|---|---|
| 47006 | `ids` 1: the hub gave up on a cloudlet's moves. It now waits longer; that cause is inferred |
| 47008 | `ids` 2, `on-time` 1, `revised` 1. Not traced |
| 47009 | `counted` 5, `ids` 1, `on-time` 3, `rejoins` 7, `revised` 3. The hubs revised the uncounted epochs three minutes after the run's last ranking. A restore had lost the book with the moves, which is not fixed |
| 54007, at `--rate 40` | **Every promise kept** |
