# From a drill to a purge, by the guide alone

A model tester who wrote none of the code followed the technicians' guide, with the fleet, load and checker of [the upgrade](upgrade-from-2664c3bb.md), on links of 64 to 512 kbps.

## The acceptance

| Run | Faults | After the switch | Of the drill |
|---|---|---|---|
| 6 cloudlets, `init --drill` | One cut off from before the switch until after the export, another during the purge. The leader killed. The webhooks' receiver down for 6 minutes. | 162 of 162 pleas, 143 of 143 possible pleas, 151 decisions; 1,659 rows equal | No row in the storm, and no reporter in any node's files |
| The same fleet, restored twice from the drill's backup | All hubs' data deleted | 259 of 259 pleas, 197 of 197 possible pleas. The storm's decisions were lost, as the manual says. | None |
| 4 cloudlets from a CSV file, by the rewritten guide | One cut off from before the switch until after the purge. The leader and a cloudlet killed 1.2 s into the command. | 35 of 35 pleas, 31 of 31 possible pleas; 388 rows equal | None |

No real plea was lost in these runs. The first ranking after each switch took about 7 s, since a cut fell in it. In the last run it lacked every cloudlet, and a revision had them.

## What the runs could not find

The load has a plea every few seconds and a dispatcher who keeps up, and its drills begin with every cloudlet in reach. Reading the switch's code beside the manual found more than running it:

- [Possible pleas were dropped in three ways](bugs/bug-operation-drops-possible-pleas.md).
- [A real call in a drill](bugs/bug-real-call-passes-for-an-actors.md) was marked as an exercise, and could lose its address, its owner or its row.
- [A restore renumbered the storm's events](bugs/bug-restore-renumbers-a-later-operation.md).

Two issues stay open, each with a test. A cloudlet that is away cannot know that a drill has ended (`away-form-says-exercise`). And `--carry` takes no incidents (`carry-leaves-incidents`): an incident is an event's, and a new operation has no events, so carrying one needs a design of its own.

## The other features

| Feature | How | Found |
|---|---|---|
| `install`, `--card` | The release's archive in a scratch root, with the real `systemctl` offline, and each unit's command run as its user. A phone in a second network namespace. | [The guide's restore failed](bugs/bug-sudo-restore-cannot-read-a-folder.md). A card with `p1.json.txt` did nothing and said nothing. The manual's `bundle take` named a file that an installed node does not run from. A file from Notepad, a Mac's `._` file and three phones' probes worked. |
| Fleets as tables | 64 variants of a CSV file, 54 of an xlsx file, and 12 by hand | None was misread. 27 variants were refused with their cause, among them a row of totals. A column "GPS" is ignored, with a note. |
| Webhooks | A receiver that checks each signature | All were right. After the outage and the failover, all 101 waiting pushes came, and there was one for each of 157 scenes. A dark district was pushed once in each operation. |
| GIS layers | `ogrinfo` over HTTPS, with a feed's token | All four opened. A layer of calls that all lack a position has the geometry "Unknown". |

Not tried: a running systemd with the units' sandbox, a radio, DHCP, a real phone, and a spreadsheet that Excel itself has saved.
