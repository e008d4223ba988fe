# From a drill to a storm

## The problem

An agency drills on the fleet that it will use. There was no way to end a drill: `restore --empty` brought all of its calls back as real, since cloudlets send whatever the hubs lack, and a new cluster meant new files on 400 machines. Nothing could be deleted.

The design had to touch few other mechanisms. The rounds, the links, the ledger and the calls were all changing at the time.

## At the hubs

These were weighed by reading the code. Only the last was built.

| Option | What it would have had to change |
|---|---|
| A second cluster in the same process: new folder, Raft group, witness and memo | The switch is then an agreement between two Raft groups. A hub that missed it needs a new way in, and restores, recoveries and rosters each need to know of two histories. |
| One ledger, and a filter by time in every reader | Every list, index and format. A purge must cut values out of volumes whose hashes other hubs hold. |
| One ledger, whose memory a fact resets | Steps and entries of calls count from 1 in dozens of places, and the ranker and the index of calls would meet a memory that shrank under them. |
| **One Raft log and witness. A command replaces the ledger's file, and the hub restarts in its process** | Chosen. A few lines in `apply` and `Load`. |

The switch is one entry of the log, so a failover in the middle needs nothing. The file is replaced by one rename, so a crash needs nothing either. Memory never follows the file: the ledger fails, and every part of the hub starts again.

Three things came free from keeping the facts' numbers and listing the ended operation as ordinary volumes: a lagging or new hub fetches it, backups hold it, and `hubs remove` refuses to lose it.

Each command names the operation that it was made in. Without that, an entry of drill calls that was on its way at the switch lands in the storm.

## At the cloudlets

| Option | Verdict |
|---|---|
| A new log for each operation | A cloudlet that was away must move its later reports, which changes their `seq` and so their receipts and calls' IDs. The mirror, both witnesses and the hubs' marks would each need a way to tell a new log from a lost one. |
| **One log, with a floor for each operation** | Chosen. Readers already pass over voids, so the store shows earlier reports as voids, and no cut lies below the floor. The floor is in the log's state, which goes to the mirror and back. |

The rounds needed one condition: a gap below the floor has no epoch, and is dropped.

**After a drill** the floor is the cut at the moment of the switch, less the drift that a clock can have gathered. Reports whose time is unknown already sort late, so doubt falls on the real side.

**After a real operation** a cut by time would strand the pleas of a cloudlet that was away. So the floor is what the old operation had counted. Calls that are carried, or that the hubs' cursor had not reached, are kept by their `seq`.

## Who has followed

Nothing may be taken from a cloudlet that has yet to follow. Asking on every link would cost a round trip at each failover. The memo's head already comes first on a link, and the memo now lists the operations. A cloudlet gets that memo only after it has followed, so the head is the proof, at no cost. A cluster that never starts an operation sends not one byte more.

The same memo, and the witness, keep a restore from bringing a drill back.

The ledger also drops any call or decision that is surely from an ended drill. That covers the ways that pass the gate: an earlier release, a cloudlet that holds reports for its mirror, a bundle, a hub that was cut off.

## What failed

- `Load` first returned an error for a copy of a later operation. Raft panics if a backup's snapshot fails, and `crest restore` tries the backup in a scratch ledger. It now succeeds, and the ledger fails afterwards.
- The first step after such a restore announced how far the kept history reached, which was the drill's. `crest verify` caught it.
- The first plan had a margin of a second before the switch, for clocks. It would have made real any plea that an actor sent just before. The command now lasts two seconds instead, so all that is sent after it returns is on the new side.
