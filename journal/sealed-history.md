# Sealed history

## The problem

The ledger was one bbolt file. A start checked all of its pages and replayed all of its facts, and each snapshot and backup copied it whole.
At 3.4 MB an epoch in the daily case, a new hub would need over two days at 1 Mbit/s after a month.

## The design

Each hub moves old steps, rankings, calls and facts into *volumes*, named by their SHA-256. The live file keeps the rest and the list.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who decides to seal? | Each hub, at points that follow from the facts: every 24 steps or 2,048 facts | A replicated command: if the leader dies with the only file of that hash, nobody can supply it |
| What if two releases pack a value differently? | A hub asks for a volume by its end and lineage, and lists the hash that it gets | By hash alone: it could wait for ever |
| How is memory rebuilt? | Facts are replayed as before, less those of calls and photos | A dump of memory: every new field would need a second encoding, and a forgotten one would lose a ruling. Now a new kind of fact is kept by default |
| What stays live? | The newest whole volume, and all calls since the last entry with the cursors | Only what follows the last volume: a new leader could then take no call before it had fetched history, and a volume might never be on a majority |

Photos and texts are the one part of memory that is dumped. Dropping their older facts would not give the same memory, and hubs that differ there would decide differently.

## A day, a week and a month

`BenchmarkHistory` in `test/hubs` invents the epochs, restores three real hubs from them, and times those. Each epoch has one step of 400 producers, 40 texts and 120 calls.
The last seven have the daily case's 23,400 calls, so that the live part has its true size. A month then has 1.2 million calls, not the daily case's 200 million.
One run each, with the disks in memory, on a machine whose load average was over 100, so the times are upper bounds.

| Epochs | Volumes | Rows of calls | Snapshot | Ready after a kill | Resident then | New hub ready at 1 Mbit/s | Failover |
|---|---|---|---|---|---|---|---|
| 288 | 10 MB | 120 MB | 5.8 MB | 0.30 s | 96 MB | 54 s | 1.12 s |
| 2,016 | 52 MB | 249 MB | 8.0 MB | 0.85 s | 224 MB | 74 s | 1.10 s |
| 8,640 | 212 MB | 734 MB | 8.2 MB | 0.66 s | 244 MB | 76 s | 1.11 s |

The rise in the first week is the texts, which reach their cap of 24 MB then. What still grows is a small fact for each step, the announcements and the register of IDs; the invented epochs have neither of the last two.
Before, the month's snapshot would have held the 212 MB too, which take 28 minutes at that rate.

## A month of real steps

Invented epochs have no IDs and no announcements. So `BenchmarkQuickenedMonth` has three real hubs and two cloudlets rank 8,640 epochs of 0.1 s, each with four reports and a call, and a new event in every sixth.
One run, with the disks in memory, on a machine whose load average went from 45 to 140. The heap is half of the collector's target, and so includes some garbage.

| Epochs | Leader's heap; resident | Leader's folder | Follower's restart; CPU; resident then | Cloudlet's restart CPU; resident then |
|---|---|---|---|---|
| 288 | 69; 181 MB | 10 MB | 0.18 s; 0.20 s; 82 MB | 0.08 s; 56 MB |
| 2,016 | 89; 258 MB | 44 MB | 0.32 s; 0.49 s; 123 MB | 0.10 s; 56 MB |
| 4,320 | 118; 316 MB | 56 MB | 0.34 s; 0.69 s; 146 MB | 0.11 s; 53 MB |
| 6,480 | 132; 363 MB | 69 MB | 3.08 s; 1.15 s; 204 MB | 0.11 s; 59 MB |
| 8,640 | 137; 381 MB | 80 MB | 0.88 s; 0.86 s; 228 MB | 0.14 s; 66 MB |

**That is not level.** A hub's memory doubles over the month, and a restart takes four times the CPU, though that stays about 1 s against a goal of 10. The 3.08 s fell in the machine's worst load.
Heap profiles of a second run, to 4,320 epochs, showed no one cause. The live heap gained about 3 KB an epoch, in texts that were still below their cap, the register of IDs, and the fact kept for each step.
The trace beside the witness also grows: it packs every event that was ever ranked, after each ranking.

## Power cuts

`ledger.TestAPowerCutOrAFailedWriteWhileSealingLosesNothing` fails each operation on a volume's file in turn, and drops what was not synced.
A real hub was also stopped 40 times while it sealed a ledger that 068a042 had made: 30 times by shutting its ext4 volume down without a flush, and 10 by a kill. Its 95 rankings read the same each time.

## Wrong guesses

- **Short parts would keep the fetch out of Raft's way.** Each took at most a quarter of a second, and heartbeats were fine. But at 1 Mbit/s the new hub took no entry for over four minutes.
  Raft gives a batch the time that it needs on a whole line. Sharing that with two fetches, the first batch always timed out, and was sent again. Fetches now take turns, and only while the hub is level.
- **A checkpoint of the rows would always beat deriving them.** A row takes about 600 bytes, and its journal entry about 50. On a fast line the month's checkpoint and volumes came in 11 s; at 1 Mbit/s the checkpoint alone would take 98 minutes. A hub now does both, and keeps what is done first.
- **The checkpoint belonged in every backup** (a9ce5455). Compaction rewrites much of it each day:

  | Fetched from the hub | Without the rows | With them |
  |---|---|---|
  | A first backup on day 29 | 203 MB | 815 MB |
  | The next, a day later | 11.6 MB | 204 and 248 MB, in two runs |

  So the rows are left out unless `--rows` asks for them. A restore then sorts all calls again, while new ones show.
- **A damaged volume would cost only old rankings.** The model tester put four bad bytes into a lone hub's volume, in an entry with 253 open calls. The backup left the entry out, and the restore lost those calls with no trouble listed.
  The rows still had them, so a backup of damaged history now always holds the rows. If they are gone too, the hub sorts the rest, lists a grave trouble, and sorts again once the file is back.
  Asking the cloudlets again was not built: the lost entry no longer says whose calls it held, so all would have to resend everything since.

## Backups in a folder

A backup was kept as one file, because a file and a folder would silently break whoever copies only the file off site. But that file is written anew each time, 203 MB on day 29, and so is its copy off site.
A name that ends in `/` now asks for a folder of the same members, of which a later backup writes only the new ones. The manifest is replaced last, so the folder can be restored at every moment.

## A declared size

Only copies give way to `disk_gb` or a filling disk: photos, and the votes from which partial rankings are revised. Refusing a call to keep to a number would be the wrong way round, so the record can pass it.
The reserve is a file without a name, so no copy of the folder holds it, and a hub that has stopped on a full disk can start again.

Deleting volumes once they are backed up was rejected. They are a quarter of the record, and new hubs and the sorting of calls both need them. The rows are the rest, and cannot go while a call may be open or reopened.

**Wrong guess: a backup with more facts holds all of one with fewer.** A model tester backed a second cluster up to the first one's folder, which destroyed that backup. A nightly job would do the same after a new `crest init`, or once a restored cluster had grown.
A copy now names its cluster and incarnation, and replaces only one of the same. Any other is kept aside, as is one from a release that named neither. Refusing instead would leave the running cluster without backups.
