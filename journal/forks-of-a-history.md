# Telling a node from an older copy of itself

## The problem

A witness held its own file's birth time, so that a copy of it knew itself for a copy. `cp -a backup/. dir/` writes old
content into the present files, which keep their birth times. A cloudlet then lost 20 confirmed reports, gave their seqs
again, and passed as complete. Hubs used the same test.

## What tells

| Means | Notices | Misses |
|---|---|---|
| Birth time | A copy under a new inode | Anything written in place |
| Change time (not built) | A write in place | It also moves at `chown`, `chmod` and `touch`, which lose nothing |
| **An odometer:** an empty file whose name is a count, and whose birth and count the witness holds | `cp` leaves the higher name where it is. `rsync --delete` makes the lower name anew, with another birth | An image of the disk's blocks |
| **A chain of starts** in the log, kept by hubs and mirrors | Any copy, an image too, from before a start that a hub heard | A copy made since the last such start |
| **The ledger's tip and count of decisions** in the cloudlets' memo | Hubs that all went back | What no cloudlet was told |

A cloudlet's odometer counts receipts, so it also says how many reports are gone. A backup that is put back with no report
since, or only over the settings, raises no alarm. The rename is not synced, since a count that stays behind does no harm.
It adds little to a synced write: 114 to 118 µs, against 77 to 155 µs (`BenchmarkSealedWrite`, three runs, ext4, a loaded machine).

Two chains also show the last seq that two logs share, which ended [a needless revision](bugs/bug-rollback-revises-downwards.md).

## Decisions come back

A hub that the others went on without used to be set aside with all that it knew. Its ledger is now read from the fork on,
and each decision is submitted again under its first nonce, author and time. After a fork both sides give out the same
event IDs and ruling numbers, so a ruling on a later event is kept only if just one event has its kind, title and place.
A decision that cannot be placed is dropped and named in the status: a `resolve` on the wrong event would hide real trouble.

## A technician's trial

A model that had not written this ran 41 cases on real processes, on ext4: `cp -a`, `rsync`, `--inplace` and `--delete` over
cloudlets, mirrors and one, two or three hubs; backups of stopped and of running nodes; moves; and full and hung disks.
It found four faults, three by running and the last by reading.

| Case | Outcome | Cause and fix |
|---|---|---|
| A backup without empty files, put back with `--inplace --delete` | Complete, with 10 of 30 reports | An odometer at 0 vouched for any seal. It now does so only for a witness that never had one, or that was renamed away from it |
| A running cloudlet and its mirror are backed up, and both put back | Complete, with 10 of 30 | The mirror's later proof that it had missed nothing lay beside its older log. The proof now names the log's head |
| Plain `rsync` of the settings alone | `data-lost`, with nothing lost | The witness had a new birth, though its odometer could still measure it. The odometer now decides |
| A cloudlet starts with its mirror's cable cut, and is then copied back | The mirror would vouch for it | The count was not used with a mirror. It now moves at each receipt, and the log expects that many reports |

A wrong first fix took every missing odometer for a loss. An older test showed that renaming a witness then raises a false alarm, so the seal also holds its path.

Three outcomes stay as they are:

- A cloudlet that is moved with a copy of its witness is `data-lost`. It reads the same bytes as a clone whose original still runs.
- A cloudlet that is copied back, and whose witness is then deleted, passes if no hub heard it meanwhile. Deleting the witness is how an operator says that a folder was moved.
- Two of three hubs that are copied back wait for an operator, as two emptied hubs do. They could safely vote for a log that covers their witnesses, but no hub votes before it has caught up.

Nobody tried btrfs, for want of its tools. The code tells a snapshot by its subvolume's ID.
