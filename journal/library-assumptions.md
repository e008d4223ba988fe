# What crest assumes of its libraries

## The problem

The fault tests kill, pause, cut and wipe, and they passed. But they reach a library's rare paths only
by luck: hardly a run is long enough for a Raft snapshot, and none sends a strange JPEG. So each
assumption was checked against the library's source, by a reader who had not written the code. A
suspected mismatch got a test first, and counts as reproduced only if that test failed.

The worst finding could give one epoch and revision two contents. It is the first under Raft.

## hashicorp/raft 1.7.3 and raft-boltdb 2.3.1

| Assumption | Where the library says | Found |
|---|---|---|
| After a snapshot is installed, the log holds only committed history | `installSnapshot` ends in `compactLogs`, which keeps the last `TrailingLogs` of the *old* log | **False, reproduced.** See below. |
| A follower whose log contradicts a snapshot recovers | It keeps the entry, refuses what follows, and gets the snapshot again (issue 697) | **False, reproduced.** The log is now dropped. Raft remembers its end in memory, so the hub exits and starts clean. |
| A follower commits only entries that the leader has matched | `appendEntries` takes the lesser of the leader's commit and its own *last index* | **False, reproduced** with a made-up request. A real one needs the leader to pause between two reads. The gate now lowers the commit to the request's last entry. |
| A leader that cannot write is replaced | Heartbeats have their own goroutine and touch no disk (issue 503) | **False, reproduced** with a ledger that hangs: no new leader in 60 s. After 10 s in one write, a hub now sends no entries and does not stand. |
| A damaged entry is noticed | Entries are bare msgpack, and bbolt sums only its two meta pages | **False, reproduced.** zstd's checksum covered a command's body, but not its kind, term or index, and an unknown kind was passed over. Entries now carry a CRC in `Extensions`. |
| A crash during a snapshot leaves nothing | `getSnapshots` skips `*.tmp`, and nothing removes it | **False, reproduced.** Each could be as large as the ledger. They are removed at the start. |
| A new log survives a power cut | Neither `NewBoltStore` nor the snapshot store syncs the folder that it creates | False by the source. `boltfile.Create` now does. |
| Entries, terms and snapshots are synced before they count | `NoSync` is off; `FileSnapshotSink.Close` syncs the file and its parent | Holds. |
| A failed write stops the hub | A failed term write panics, and a failed log write only makes a leader step down | Holds, through `store.fail`. A panic may come first, with the same cause in it. |
| `Apply`'s timeout bounds the call | It bounds only the wait to enqueue | The rest ends when the lease does, or with the fix for a hung disk. |
| A large snapshot gets time enough | The deadline grows by the timeout for each 256 KB | Holds, and `patientConn` adds to it. |
| A vote is stored whole | `persistVote` makes two writes | Harmless: a restarted hub gives no vote in any term that it has seen. |

Two goroutines call `ReloadConfig`, each with a copy that it has just read: one for the timeouts, and one for the snapshot threshold.
One may undo the other's change. That costs an early snapshot, or a wrong timeout for half a second, so there is no lock.

### Where crest goes past the interface

| Place | Why no interface serves |
|---|---|
| `elections.go` shortens a timeout by 1 ns | Raft looks at its leader's silence only at random moments, or when a reload shortens the timeout. `TimeoutNow` skips the pre-vote and the voters' check for a living leader, on which the lease rests. |
| `gate.go` wraps the transport, and lowers a request's commit index | The transport is Raft's public interface, and its only place to withhold a vote. The index is the third row above. |
| `store.go` names Raft's key for the term | A term must reach the witness before Raft acts on it, and Raft has no hook for that. |
| The cloudlet's `store/witness.go` reads bbolt's meta pages | bbolt drops its last commit in silence if the newest meta page is damaged. `Tx.ID` could notice that, but not bring the acknowledged reports back. |

### Entries that a snapshot replaced

A leader is cut off with entries that nobody else has. The others go on and compact. It returns, gets a
snapshot, and keeps its old entries below it. Later it leads, and a third hub is far behind. Raft sends that hub
any 64 consecutive entries that it finds, with today's commit index, so the hub applies what was never committed.
In the test it applied a revocation that nobody had accepted. It then had as many facts as the snapshot, ignored
that, lacked a ranking for good, and said that it was fresh. Had the entry been a step, readers would have seen it.

| Option | Verdict |
|---|---|
| Declare the store a `MonotonicLogStore`, so that Raft empties it after a snapshot | One line. But it also drops acknowledged entries past a snapshot that agrees with the log, and a crash between the two steps keeps the old ones. |
| Drop the old entries when the next one is stored past a gap | A new leader starts to replicate before its first write has ended. |
| `TrailingLogs = 0` | Every hub that is a moment behind would get the whole ledger. |
| Apply the paper's rule after each restore and at each start: keep the log only if it has the snapshot's last entry | Chosen. It also cleans logs that an earlier release left. |

The first version of the test passed or failed by chance: a leader that is still retrying a request from before the
snapshot truncates the stranded entries in the ordinary way. The test now restarts the other hubs first.

## bbolt 1.5.0

| Assumption | Where the library says | Found |
|---|---|---|
| A commit that returns is durable | `Tx.Commit` syncs the pages, and then the meta page | Holds. |
| A commit that fails has not happened | `writeMeta` can fail in its sync, after the page is in the cache | The cloudlet's store knew, and opens its file again. **The ledger did not, reproduced** through a failing witness: the next command took the fact's number, and left the step's state without the step. It now takes no command after a failed write. |
| Damage can be caught | A bad page panics, and a short file faults | Holds under `boltfile.Guard`. |
| A panic leaves no lock | `Update` reads the free list again while it unwinds, and `Open` keeps its `flock` | The store worked round both, and the hubs' files round neither. One package now serves all. |
| A damaged newest meta page is an error | It falls back to the one before | Known. Each witness notices. |
| Readers do not hold up a writer | They do when the file is mapped anew | Known. Reads copy one value and end. |

## zstd (klauspost/compress 1.20.5) and gob

| Assumption | Where the library says | Found |
|---|---|---|
| A damaged value is noticed | The encoder adds a checksum by default | Holds. |
| A damaged header cannot claim the machine's memory | `DecodeAll` reserves no more than its input could decode to | Holds. |
| So a damaged backup is noticed | gob has no checksum, and `DecodeAll` takes empty input for sound | **False, reproduced.** Of 1,840 single-byte changes, 68 loaded as another ledger: a ranking under another step's number, or nothing at all. A copy now ends with a SHA-256, where older releases look for nothing. None loads wrongly now. A backup by an earlier release is as exposed as before. |

## Image decoders

| Assumption | Where the library says | Found |
|---|---|---|
| A JPEG's time follows from its pixels | `image/jpeg` takes any number of scans, and passes over the picture for each | **False, reproduced.** 1,000 empty scans of 2 megapixels are 12 KB and took 3.9 s, so a 20 MB file would take about two hours. It ran inside the cloudlet, where it blocked all photos and any new call to the hub. Over 32 scans now go to the child process, and over 1,000 are refused. |
| A small WebP needs little memory | `vp8l` allows 2,600 groups of code tables, and puts 65,536 at over 3 GiB | False by the source: about 125 MB. Every WebP now goes to the child. |
| A header's size is the picture's | `webp` compares the canvas with the frame, `gif` the frame with the screen, and `jpeg` refuses a second frame | Holds. |
| A panic in `imaging`'s goroutines can be recovered | `go-parallel` catches it, and `Resize` panics again in the caller | Holds. 54,000 runs of `FuzzRender` found nothing. |
| libheif's memory is bounded | wazero's `Grow` refuses pages past the limit before it asks the allocator | Holds. |
| libheif's time is bounded | wazero does not interrupt a module unless asked to | Only by the parent, which may be killed. The child now has a limit on processor time too. |

### EXIF

A photo's position was first read by bep/imagemeta 1.1.0, inside the intake's request and before any other check of the file.

| Assumption | Where the library says | Found |
|---|---|---|
| It ends on any file | The loop over a HEIC's `meta` boxes seeks by a 64-bit size, and takes a negative one | **False, reproduced.** A file of 56 bytes ran until the test's timeout. It would hold a request and a core until a restart. `FuzzPosition` had not found it. |
| `LimitNumTags` bounds its work | It counts neither skipped tags nor `iloc` extents, of which six bytes can ask for 65,535 | False by the source. |
| It finds the block wherever the preview does | It takes a JPEG's fill byte for a marker, and does not skip `Exif\0\0` in a WebP | False by the source: such a photo had no position. Both are now in the test. |
| A position that it gives is right | Degrees as text are split at every comma | **False** for one of its own samples, which has decimal commas: 52°50′34″ came out as 52.014°, over 90 km away. That photo now has no position. |

| Option | Verdict |
|---|---|
| Its `Timeout` | It returns, and leaves the goroutine running. |
| A reader that counts calls | The library reads through its own buffer, so a short loop never reaches the reader. |
| The child process | A process for each upload, on the path to a receipt. |
| Extend the walk that already read the orientation | Chosen: about 60 more lines, and one dependency less. Each look-up is one pass over one directory. |

On 187 real files (the library's samples, the real photos and one fixture), of which 20 have a position, old and new agree on all but the one above. Two of the 20 are HEICs.
A HEIC's block is found by its first bytes, if the file lists an EXIF item, and not through `iloc`.

## segmentio/encoding 0.5.4

The standard encoder writes the ledger, and this decoder reads it. A difference would set a follower or a restarted hub apart from the leader.
`TestUnpackReadsWhatTheStandardDecoderReads` fills the commands, facts, states, snapshots, rankings, steps and rules at random and compares the two decoders. It holds.

## flynn/noise 1.1.0 and reedsolomon 1.14.2

| Assumption | Found |
|---|---|
| A bad handshake message leaves the state as it was | **False** when an exchange fails. [The state is built afresh](link-handshake.md) for each. |
| The ephemeral key comes from `Config.Random` alone | Holds. `EphemeralKeypair` is overwritten. |
| A cipher takes nonces out of order | Holds for `CipherState.Cipher`. |
| A key that is no point of the curve, or of low order, is an error | Holds: `curve25519.X25519` refuses a wrong length and a zero result, and both message calls pass that on. |
| No key seals two packets under one nonce | `Cipher` checks nothing, so this is crest's duty. Holds: a hub opens one `Conn` for each handshake and draws a new ephemeral key for the next, and a cloudlet drops its hello once it is used. |
| The first of the two cipher states is the initiator's, at both ends | Holds: `Split`. |
| A piece's index and padding are in range | Not the library's concern. `decodePiece` checks both before `join` uses them. |
| Empty, unequal or repeated pieces are an error and no panic | Holds: `checkShards`, and the count of shards present. |

The erasure code's matrix is the library's default, and so is part of the link's version.

## net/http and crypto/tls

| Assumption | Found |
|---|---|
| A request's memory is small | Headers may take 1 MB a connection by default. They now get 64 KB. |
| A client that stalls is dropped | Only in its headers, and at a cloudlet's intake. Elsewhere a body was awaited for ever, even after a 401. There is now a `ReadTimeout`. |
| Another version of a protocol is refused clearly | It was refused, with `no application protocol`. The caller now says what to do. |

## Found on the way

A ledger restored from an older backup forgot which photos had been hidden since. A photo that is fetched again has
the same ID, so every viewer would have seen it. The witness now keeps each hiding, as it keeps revocations.

## A flake that was no port

A deployment test once failed to start a cluster that it had just stopped. An `flock` belongs to the open file, and a
child that another goroutine has forked shares that file until it calls `exec`. So closing did not unlock.
Beside three goroutines that started programs, 8,988 of 20,000 starts were refused, and none with an explicit unlock.

## An upgrade, for real

The binary of commit 481f85f made clusters with three cloudlets, 600 reports, real photos and three rulings.
The new binary then took its place.

| Hubs | Rankings equal, at each hub | Previews equal | Retries with their old receipt | Rulings, announcements, event IDs |
|---|---|---|---|---|
| One | 27 of 27 | 9 of 9 | 600 of 600 | Kept |
| Three, run until each had a snapshot | 1,007 of 1,007 | 9 of 9 | 600 of 600 | Kept |
| One, and a cloudlet emptied beside its old mirror | 26 of 26 | 9 of 9 | 600 of 600 | Kept. The cloudlet was `data-lost`, as a stopped mirror can vouch for nothing. |

`crest verify` confirmed every ranking made since, and skipped the older ones, which another version computed.
