# The tortures and scripts at 12cae5ee

Twelve tortures of two minutes were started at once, beside the tests and the bug scripts. That was a mistake: the load on 32 cores passed 400, so their deadlines say little.
Six were stopped to make room (seeds 47001, 47003, 47005, 47007, 47009 and 47011). Four had no verdict after 26 minutes (47002, 47004, 47008 and 47010). **Neither of the other two kept every promise.** [A later entry](tortures-after-the-fixes.md) traces them.

| Seed | Flags | Violations |
|---|---|---|
| 7 | `--hubs 3 --mirrors 2` | `ruled` 1, `counted` 9, `recovers` 5, `asked` 14, `revised` 23, `rejoins` 24, `on-time` 42 |
| 47006 | `--hubs 3 --shared --detours` | `counted` 7, `rejoins` 9, `asked` 61, `on-time` 68. `crest verify` was killed at the time limit |

`ruled` is no deadline, so load does not excuse it. Two epochs after a mark-false, a first ranking left out a closed event with 255 new reporters, which by the receipts outnumbered the earlier ones.
`counted` says that some reports were in no ranking when the run ended. Seed 7 kept every promise at 2a105fa. All twelve need a run on a quiet machine.

Two of the unfinished runs saved their records as they were stopped, and were judged afterwards. 47002 broke `asked`, `on-time`, `recovers`, `rejoins` and `revised`. Among 47008's violations is `saved`: at two cloudlets, 21 and 4 receipts' numbers belong to no report. Stopping it may explain that, or may not.

Of the 185 scripts that show a bug at 2a105fa, 181 were right. Three show bugs that are marked as open. `upkeep/overlapping_backups_leave_none` gave no verdict within the runner's limit; run by itself on an earlier commit, it passed 600 pairs.
