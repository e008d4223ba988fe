# Upgrading a running 2664c3bb fleet

## The question

The tests upgrade stored fixtures, and small fleets on fast links. Nobody had run `crest upgrade` from the last release on a loaded fleet, nor taken one of its cloudlets across an operation's switch or purge. A model tester who wrote none of the code did, by the technicians' guide.

## Method

Each node is a real process with its own folder and installed binary, restarted 2 s after it dies. Cloudlets reach the hubs through a relay with a rate, a round trip of 600 ms and 2% loss each way, which logs each packet. p0 has a mirror. All shared three cores of a busy machine, so the delays are no benchmark.

Clients send 8 reports a second, unevenly, about 18 plain events, and retry until they have a receipt. 5% are pleas, 2% possible pleas, and 3% have a photo. A dispatcher decides on a call every 4 s, and a commander renames or assigns every 25 s.

A checker that shares no code with crest counts each ranking again from the receipts and the cuts that it names. It also wants one ID for each event, one row for each plea, each decision, each ruling, and each photo under its own event. It does not count districts' rankings or closed events.

## Run 1: to 21001be6

Three hubs, 14 cloudlets at 512 kbps (two at 1,024), epochs of 15 s. p12 and p13 were cut off before the upgrade.

| What was done | What happened |
|---|---|
| `--cancel` at 1.2 MB, and the command again | The patch went on from there. |
| The leader and two cloudlets killed while staging | The same. |
| Two hubs and two cloudlets killed within 5 s of the switch | All came up on the new release. That ranking took 4.1 s, and lacked three more cloudlets. The next lacked only the two. |
| p13 returned after the switch | Its calls came at once. It was missing from rankings until it had its patch, and revisions then counted it. |
| `operation start --carry` and a purge, and then p12 returned, still on 2664c3bb | Its 25 pleas came, it upgraded, followed, and purged. |

Until the new operation, no epoch lacked a ranking, and 4,073 rows of 273 rankings were equal to the count. No event changed its ID. All 795 pleas had one row, and all 469 decisions and 78 rulings and assignments stood. 561 open calls went on with their owners, and no closed one came back or was left in a file.
The slowest ranking took 6.9 s, at an election that no kill had caused, while the cores were compiling. The slowest receipt took 10.9 s.

**Failed:** [144 possible pleas from before the upgrade had no row](bugs/bug-upgrade-skips-the-look-back.md), and 5 more from p12's wait.
The checker also flagged 212 rows in the new operation. Those that were read were of its first epoch, which also counts what the last operation had not ranked. The checker did not know that, so those rows are not checked.

### Bytes

| | Down | Up |
|---|---|---|
| The patch | 11.27 MB of a 75 MB program | |
| A link, from the command to the switch, with its usual traffic | 12.6 to 12.7 MB | 0.57 to 0.83 MB |
| The usual traffic in that time | 0.2 MB | 0.3 to 0.4 MB |

That took 13 minutes at 512 kbps, so it would take about 100 at 64 kbps, and the fleet waits for its slowest link. The manual had said "a few MB". Between two builds of this release, the patch had 0.21 MB.

## Run 2: upgrades that fail, and a storm on old cloudlets

A 2664c3bb drill with five cloudlets on fast links, two of them away.

| What was done | What happened |
|---|---|
| A program that is cut short | Refused at once. |
| A release whose hub panics as it starts | All hubs went back. No ranking took over 0.4 s. |
| A release whose cloudlet panics | The hubs ran it and the cloudlets went back, so **no ranking counted any cloudlet** until a sound release came. Calls still arrived. |
| In that state, `operation start` and a purge of the drill | Only pleas from after the switch showed. |
| A sound release; one cloudlet returned before it and one after | All followed and purged. 86 of 86 pleas and 53 of 53 possible pleas had a row, 1,646 rows were equal, and no file had a reporter of the drill. |

## Run 3: to 9ce6ef96, after the fixes

Run 1 again, with the same cancellation and kills, on two cores. The two cloudlets that were away had 2,048 kbps, to shorten the run. The checker now knew what a new operation counts.

| | Before the new operation | After it, and the purge |
|---|---|---|
| Rows equal to the count | 3,216 of 3,216, in 212 rankings | 810 of 810, in 45 |
| Pleas with one row | 615 of 615, once p12 was back | 130 of 130 |
| Possible pleas with a row | 264 of 266 | 44 of 44 |
| Decisions; rulings and assignments | 380; 61 | 75; 12 |

No epoch lacked a ranking, no event changed its ID, and no closed call came back or was left in a file. The ranking at the switch took 4.1 s, and lacked two more cloudlets. One other reached its reader after 4.8 s, although no hub logged such a delay. That is not traced, and the machine was busy. All others took at most 2 s.
The patch had 11.35 MB. A link carried 12.7 to 12.8 MB down and 0.55 to 0.79 MB up, in 12.4 minutes.

**Still open, without a test:** the two possible pleas without a row were p12's, which was away from before the upgrade until after the new operation began. By the code, the look back sees only the running operation's reports, and so none that the ended one had counted and the old release had read. A plea that the old reader missed would go the same way. Upgrading every cloudlet before starting an operation avoids it.

## Data of all five releases

Each old program ran three hubs, four cloudlets and a mirror, and took 415 reports, with photos, calls, decisions, four rulings and a token. It then wrote a backup, an export and, if it could, a bundle. The new program followed the upgrading page.

| Opened by | Compared with what the old program showed |
|---|---|
| Upgrading in place | Events, reporters, cuts, photos, 13 past epochs, rulings, announcements, calls, the token, and receipts of retries. Then `audit` and `verify --since-upgrade`. |
| Importing the export at two cloudlets, and loading the bundle | The same: nothing counts twice. |
| `operation start --carry`, export and purge | The open calls. |
| Restoring the backup on empty hubs, with p0's disk gone too | The same, and `verify`. |

It ran twice, on 21001be6 and after the fixes. 2664c3bb, 2a105fa and 068a042 were equal. The other differences are intended:

- Another cloudlet refuses an export of 068a042 or earlier, and says what to do.
- With 62bce8a and e62e221, the emptied p0 got all its reports from its mirror, but was `data-lost` until `accept-loss`. The first pass stopped there, since its script did not expect that.
- An event that was resolved under e62e221 came back, announced, with the 21 people who had reported it since. That release had no such rule.
