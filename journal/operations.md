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

## Purging

| Where | How | Why not otherwise |
|---|---|---|
| A cloudlet's log | It is copied with voids in the place of the purged reports. Each void keeps its record's hash, so the hubs' marks and the mirror still fit. | A repair's copy holds up every report until it is done, which is minutes for a month's log on a card. This one copies beside the writer, which adds only the tail. |
| A mirror | It gets the list of operations with the log's state, and erases itself. The cloudlet reads its state back. | No new request, so the protocol stays. |
| The ledger | Each of the operation's volumes is listed as one empty file. | The facts keep their numbers. |
| Raft's log | A snapshot, and a restart that copies the later entries to a new file. | Deleted entries stay in bbolt's free pages, and the library gives no way to swap its file. |

`lab/remains` looks for texts and photos in every file, and inside every zstd frame at any offset. A plain search finds nothing in a hub's files even before a purge, and would have passed anything.

## In the simulator

The torture's judge follows one history, by some 20 kinds of promise. Teaching each of them about operations would have touched all of it. `whole --operations` has clients and a judge of its own, on the same rig and faults.

## What failed

- `Load` first returned an error for a copy of a later operation. Raft panics if a backup's snapshot fails, and `crest restore` tries the backup in a scratch ledger. It now succeeds, and the ledger fails afterwards.
- The first step after such a restore announced how far the kept history reached, which was the drill's. `crest verify` caught it.
- The ledger expected an operation's first announcement to be number 1, and the step went on counting. The ranking fell back to known events. Tests on real processes had passed, since their drills announced nothing. The simulator's first seed found it.
- A drill's export, loaded in the storm, got 503 for ever: its copies were saved, hidden, and then not found. Refusing those lines would have stopped a whole bundle at its first, with real pleas behind it. They now count as saved before.
- A correction that named a drill's report by its `seq` was refused as another sender's. That is just what an actor in real danger would send. It is now saved as a report of its own.
- A hub that had just rebooted dated a switch by the last time that it knew, two minutes early (seed 26). It now waits until it is sure of the time.
- After a restore from an earlier operation, the witness's trace put the later one's event names into the earlier one's record, where a purge missed them (seeds 18 and 28).
- A drill was refused only if the last ranking lacked a cloudlet. A model tester cut a link, sent a plea and started a drill within the epoch. The plea came in as an exercise, and the next switch dropped it. The hubs now call the roll first, and that leaves a few seconds in which a link can fail. So the time no longer decides alone: a cloudlet notes the last report that it saved before its form said "exercise", and calls up to there outlast the drill. For copies and bundles, an ended drill names the cloudlets that never followed it.
- Such a call outlasted one drill and was dropped after a second, if its cloudlet was away for all of that one (seed 23). The hub had believed only a note about the drill that was ending.
- A cloudlet that had yet to follow sent its drill's calls to the desk of a hub in a minority, which showed them, and whose index a purge missed. Desks now have the ledger's filter, and a purge deletes their folders.
- A `Learn` had read reports that no ranking then counted. They went to the next operation, and its purge left the first one unverifiable (seed 68). A report now stays until the operation in which it was saved is purged too.
- The gate had a hole. While the hub asked for a memo that differed, the cloudlet's hello and its resumed answer passed, so a storm's first `Learn` could read the operation before (seed 91). Only event IDs differed, in one seed of a hundred. `crest verify` now refuses any window that begins below the floor, which showed it in one seed of nine.
- The first plan had a margin of a second before the switch, for clocks. It would have made real any plea that an actor sent just before. The command now lasts two seconds instead, so all that is sent after it returns is on the new side.
