# The cloudlet's log: a file that only grows, and a derived index

## The problem

The log was a bbolt file. Three costs came from that.

- A lone report wrote 39 KB to the card, against a goal of 12. [The earlier figure](card-wear.md) of 32.5 was of reports sent back to back, which share the file system's journal.
- bbolt trusts its pages, so every start checked them all. That grows with history.
- Damage to a page's structure stopped all writes. Carving pages, linking neighbouring keys and parking a log without room for its repair existed only for that.

## Options

| Design | Verdict |
|---|---|
| A tail file before bbolt (691320d8) | 12.8 KB back to back, but two records of truth, and the other two costs stay |
| Pebble | [It exits on a full disk](report-store.md). We did not try its table files alone as the index |
| A plain append-only file | Not built. It writes its last page again and again, so a page that a power cut garbles takes earlier receipts along. bbolt never did that |
| The same, with each commit padded to a page | Not built. 490 MB a day in place of 34 |
| **Two roots that hold the unfinished page in turn, and a body of whole pages** | Chosen: `store/tape` |

A small commit writes one root. A larger one syncs the body first. One sync for both would need a checksum of the new pages in the root, and damage to those would then pass for a torn commit.
A failed commit is undone by writing the old content as a new root, so nothing has to find out whether it reached the disk.

The index (`store/index`) is sorted files that never change. Each is named by the stretch of the log that it covers, and by that stretch's last checksum, so one from another history is dropped.
Its keys are 62-bit hashes, and each hit is checked against the record.

The spare root is written at every commit but one that only adds reports within the root. There the outer witness is enough to notice a loss.

## Figures

Sectors written to a loop device with ext4, by a real cloudlet with its witness on that device: 280 reports at random, 1.4 a second, after 120,000. One run each.

| | KB a report |
|---|---|
| bbolt | 39.0 |
| The tape | 16.2 |
| The tape, with a mirror, where the witness is written twice | 20.3 |

**The goal of 12 KB is missed.** By `strace` and the journal's counters, the root takes 4.5, the witness 4.1, and the body and the spare 0.4. The rest is ext4: it logs six blocks every 5 s for the files' times, and again when the body grows or the link saves its budget.
So two synced files on ext4 have a floor of about 11.5. Only an unsynced witness would go well below, and a rollback after a power cut could then go unnoticed. We kept the witness.
Writing zeros ahead of the body might save 1.5 KB, and was not built. A report from the form also appends to `open-forms`, which was not measured.

With 30 days' log (3.6 million reports: 799 MB, and 111 MB of index in 5 files), a killed cloudlet gave its first receipt after 0.19, 0.18 and 0.18 s. Those files were out of the kernel's cache, and no hub was linked.
Those starts had almost no log to read again; the most is about 4 MB. Without its index, the start took 15 s and 98 MB.

## What went wrong

- The property test garbles every unsynced page, and never writes again a page whose sync failed. In its 11th history a start wrote the newest root again while the spare was torn, and a second power cut lost a receipt. The spare is now written first.
- An independent check flipped one bit in the head of a lone report's root, and lost that report although its frame was whole. Our tests had passed because they ran without an outer witness, and so always had a spare. Such frames are now salvaged.
- We expected the log to decide the rate of reports. It was [a seventh of their CPU](socket-to-receipt.md).

Fault tests and bug scripts that parsed bbolt's pages were replaced by ones that damage roots, body pages and index files. A model that had not written them judged them as strict, apart from the case above.
`test/damage_linux_test.go` has the six faults of those scripts, on real processes.
That model also killed a migration at 10 moments, and a loaded cloudlet 20 times with spells of failing writes: of 154,191 receipts, none was lost or doubled.

## Migration

`migrate.go` writes a released log anew at the first start. Each record gets its origin and the number of its old format, and keeps its hash, which hubs and mirrors know.
The new file begins with a tiny bbolt database, so that an old release refuses it by its format. An export of an old folder migrates a temporary copy.

A migration refuses without room for a second copy, or if the old file's pages do not fit together. The old release repairs that, and keeping its 400 lines for one start was not worth it.

Real binaries of 068a042, 62bce8a and e62e221 each saved 20,001 reports, and were killed. This release then started on the folder: undisturbed; killed 5 times within the migration and 25 times after it;
killed as the file was renamed, with and without a mirror; and with 0 to 7 MB free. In all 15 runs every retry got its old seq, and a complete ranking counted every report. With 5 MB or less it refused to start.

## The declared disk

A real cloudlet with `"disk_gb": 0.04` took 39 photos from 16 senders, 22,000 texts and then 300 pleas, in 39.3 MB, and was still ranked.
An archive to a disk that was too small moved three photos and failed. A second moved the rest. No photo was lost.

## Limits

The state must fit a root's 476 KiB, compressed. We estimate that at 3,000 boots that each saved reports without hearing a hub.
