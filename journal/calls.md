# Life-safety calls

Rows have since become [a function of sets](calls-as-sets.md), and batches [a stream](calls-in-few-bytes.md).

## The problem

"4 of us trapped in the attic, baby not breathing" lost to 25 power cuts of three people, and was on no page. A ranking
cannot mend that: a lone household is light by definition. It needs a way of its own, which must be quick, lose nothing
in any fault, and stay usable when a crowd, one device or a week of calls fills it.

## Who remembers what was sent

| Option | Verdict |
|---|---|
| An outbox or a "sent" mark at the cloudlet | Not built. It is wrong after a hub's restore, and needs its own mirroring. |
| The hub gives one seq to go on from | Forces the log's order, so a flood of 5,000 stands before the next household. |
| **The hub gives a cursor: a seq with the log's hash, the seqs done beyond it, and some earlier marks** | Chosen. The cloudlet stores nothing. A restored hub has an older cursor, and so gets the calls again. A log that was rolled back fails the hash, and goes back to a mark that it has. |

A key made from the report's content drops what comes twice. One batch travels at a time, and the next question says that
it is committed. That wastes about half of a saturated link, but nothing queues below the fair order, and the hub needs no window.

The count of waiting calls first was to ride in each batch. But when the budget is spent, the batch is what is stuck.
It goes on the ranking's lane instead, only while a call has waited 5 s, and at most twice a minute.

## Where the hub keeps them

2% of the daily load is 6.7 million calls a week. As ledger facts they would all be in memory, and be replayed at each start.
So the ledger has only an append-only journal on disk, which backups and snapshots copy like steps, and each hub derives
the scenes in a file of its own. The rules for scenes can then change without touching the ledger.
Entries are at least 0.4 s apart, whatever the fleet sends. Even so they fill Raft's 1,024 entries in seven minutes, and each
snapshot copies the whole ledger, so the threshold now grows with the ledger. That change was reasoned, not timed.

`calls.BenchmarkHours`, all households different and none closed, on an overloaded machine:

| Calls | Ledger | Index | Live heap | Deriving the index again |
|---|---|---|---|---|
| 120,000 | 140 B a call | 890 B | 28 MB | 7,500 a second |
| 240,000 | 140 B | 800 B | 33 MB | 6,100 a second |
| 960,000 | 105 B | 710 B | not read | stopped after a quarter, at about 1,400 a second under a load average of 150 |

A week is then about 1 GB of ledger and 5 GB of index; that is extrapolated. **The cost of this design is the deriving.** After
a restore that is a quarter of an hour at best for such a week, and at first no hub showed or took calls until it was done. The profile is flat:
bbolt's puts and commits, and JSON. Letting go of the mapped file every 16
transactions peaked at 985 MB resident while deriving, so it now goes by the calls written.

So that new calls need not wait, one entry in each 10,000 calls holds every cursor. An index that is two of those behind has a second, passing one
begin at the last, and that is shown, marked `partial`, until the whole one has caught up. It refuses decisions, since the whole index may put
the same calls in other scenes. With 160,000 calls, `BenchmarkHours` showed rows after 1.4 s, and had the whole index after 36 s.
Not built: the index in the backup, which makes a backup six times larger and does nothing for a damaged index; and
a first pass for the cursors alone, which still reads the whole week, and would take calls without showing them.

### The index, from a B-tree to Pebble

The figures above are of bbolt. The reader takes 13% of the daily case for danger, and most of that is true: in one epoch 6,500 of 21,000 calls were of
events with one or two reports. So the rows could not be folded away, and had to be cheap. Each call adds five keys at random (its own, its sender, its ID, its
address and its cell), and a B-tree rewrites a page for each. Beside that, a cache of 256 journal entries, of up to 1,000 calls each, held the texts.

117,600 calls of different households, in entries of 980, through the ledger and the index, on an overloaded machine, one run each:

| Index | CPU a call | Written a call | Live heap | Wall |
|---|---|---|---|---|
| bbolt, two syncs an entry | 251 µs | 14.6 KB | 78 MB, rising to its cache's limit | 68 s |
| goleveldb with no sync, and messages in the index in place of the cache | 179 µs | 1.9 KB | 34 MB | 21 s |
| **And binary values, sorted batches, and each scene's reach in its cell** | 111 µs | 1.5 KB | 37 MB | 18 s |

Half of what is left is five or six lookups that mostly find nothing. **The CPU rises again with size:** over 686,000 calls it was 380 µs, 321 with no
Bloom filter and 260 with a cache of 24 MB, since the tables' filters no longer fit 8 MB. At the daily rate that is 3% of a core, so the memory was kept.
`BenchmarkHours` with 960,000 calls gave 302 bytes of index a call, 124 MB resident at the peak, rows after 1.3 s, and 3,000 calls derived a second.

goleveldb is little maintained, so the index is now in Pebble. `BenchmarkHours` with 480,000 calls, taken in and then derived again, on two threads of an overloaded machine, each pair side by side:

| Store | CPU in all | Peak resident | Written in all | Index a call | Derived a second | 1,000 rows |
|---|---|---|---|---|---|---|
| goleveldb | 234 s | 116 MB | 4.1 GB | 301 B | 4,100 | 11 ms |
| Pebble, with cgo | 194 s | 122 MB | 4.9 GB | 297 B | 5,600 | 22 ms |
| goleveldb, under more load | 260 s | 125 MB | 4.1 GB | 301 B | 2,500 | 7 ms |
| **Pebble without cgo, as released** | 219 s | 117 MB | 4.9 GB | 298 B | 2,700 | 20 ms |

- **Pebble's price** is 12 MB of binary, and 15 more modules, among them a crash reporter's client that nothing starts. An idle process has 4 MB more of shared code resident.
  A cold build takes 30 s more CPU, or 100 s with cgo. For that price it was at first turned down.
- **It keeps no log of its own**, since the journal is one, so a crash takes it back to its last flush. goleveldb's unsynced log could be left with a hole, and needed a key for each entry to show that.
- **A long write transaction in bbolt** was only reasoned about. It shares pages while the index is small, as in a benchmark, and not after a day.
- A quicker JSON library lost a field that followed an embedded struct, which the test of equal hubs caught. Hence the binary values.

## One row, or two

Any pin within 75 m, or the same name within 250 m, used to join a row, so closing one household closed its neighbour. The name could be a street's, a town's or a
misread word. Telling a household from an onlooker by "we" and "my" was rejected, since "trapped in attic" has neither. Keeping kinds apart was rejected too,
since onlookers of one collapse say both "trapped" and "bleeding". So a pin alone joins within 25 m, and a name only if it is a building's. That replaced three
special cases, and costs 7% more rows in `BenchmarkDaily`'s sixth epoch: 9,243 for 8,607, across a change of reader. Two households within 25 m, with no address
and not two contacts, still share a row. The board then lists both, and warns before it closes them.

**Follow-ups** cannot be told by their kind: the reader took "18 Example Lane" for a blocked road. So whatever a caller sends next follows the call, unless it names a
place and, with its names taken out, still tells of other trouble. Before that exception, follow-ups added 17% to the daily case's calls.

With 30 new rows a second, a page of 200 is replaced in seven. So a long list holds still while it is used, and can be narrowed to an area or begin with the longest wait.

## Crowds

The wrong guess was that most danger would be crowds about ranked events. `alarm.BenchmarkDaily` (seed 23, 400 cloudlets, virtual time)
finds that the reader takes 14% of the generated reports for danger, and that three quarters of those match no crowd. For the sixth epoch:

| | Calls | Of crowds | Travel | Payload | New rows |
|---|---|---|---|---|---|
| Nothing folded (the first epoch, with no catalog) | 23,360 | | 23,021 | 3.05 MB | 13,218 |
| A crowd sends 8 whole, and one more each 10 minutes | 22,694 | 5,445 | 19,053 | 2.55 MB | 8,464 |
| **2 whole, one more each 30 minutes, and unrelated hazards apart** | 22,694 | 5,445 | 18,611 | 2.49 MB | 8,607 |

1,426 of the crowds' 5,445 still travel, since a crowd is spread over many cloudlets and each sends its newest once an epoch. Matching
an event was not taken to mean the same scene: an attic inside a ranked flood matches the flood. And the first test on real processes
showed that, in a quiet hour, each single household becomes an event, so that a flooding device's calls passed as crowds and went
to the top. A crowd now needs an event of about ten reporters. A crowd that erupts before the catalog has it is folded only by
map cell, and without pins or a listed place it makes a row for each sender.

At first any pin within 75 m joined a crowd. On a running cluster an attic 58 m from a collapsed school got no row, and its words could be
folded to a count. The narrower rule costs 37 more calls of 18,611 in the sixth epoch, and no more rows.

## Keeping out of the ranking's way

By a test that `crest-bench run --calls` has since replaced, `go test ./test/calls -cloudlets 40 -epochs 16 -epoch 8s -share 0.06 -hubs 3`: real processes on the daily links, with one device sending
50 calls a second at the slowest link. Each pair ran side by side, on a machine that others loaded. With 15 epochs, the ranking's figures are rough.

| Version | Control, with calls switched off | Ranking's median and worst | The control's | Calls' median and p99, of 441 |
|---|---|---|---|---|
| First | No households, no flood | 0.84 s, 1.23 s | 0.55 s, 0.84 s | 1.33 s, 4.02 s, at a load average of 186 |
| Quiet at the cut | The same | 0.65 s, 0.83 s | 0.48 s, 0.64 s | 0.81 s, 1.87 s |
| Quiet at the cut | **The same reports** | 0.62 s, 0.77 s | 0.62 s, 0.75 s | 0.78 s, 1.87 s |

The first gap was blamed on a flood's packets ahead of the push, and on commits of calls ahead of the ranking's. So floods now wait around
each cut, batches there are small, and the hub holds its commit for up to a second while a ranking is due. But the first control was unfair: it
lacked the flood's reports, which the ranking must count whether or not they are calls. Against the fair one, calls do not move the delay. What the
quiet gains by itself was not measured apart from the machine's load.

`test/calls` wants a p99 of 5 s, which of its 112 calls is the second worst. Without loss that is 1.9 to 2.2 s, and by the timers each lost packet adds 1.2 s.
Nineteen runs gave 1.9 to 3.4 s. One gave 5.3 s, on two shared cores at a load average of 273; its packets were not traced. Spares on a resend might cut that tail for few bytes, and are not built.

## What calls cost the link

With 400 cloudlets, calls took the IP bytes from 4 to 25 KB a cloudlet and epoch, for 6 KB of payload. The link was built for a few urgent
messages, so each batch, and each question for the next, went with three or so spare packets and drew its own acknowledgement. And a batch
went every round trip, with about three calls.

`crest-bench generate w --cloudlets 40 --reports-per-hour 200000 --duration 20m`, then `run w --epoch 20s --photo-share 0`. Bytes are the mean for
a cloudlet and epoch. So small a fleet, so soon after its start, spends much more on the ranking than 400 do, so the last column is what counts.

| Version | Up | Down | Of which calls |
|---|---|---|---|
| Calls switched off | 6,310 | 5,920 | |
| First | 25,280 | 10,236 | 23,286 |
| One batch in each slot, with its texts deflated | 14,713 | 8,406 | 10,889 |
| **And no spare packets, with acknowledgements that ride on replies** | 9,763 | 6,704 | 4,237 |

A second pair of runs, on a quieter machine, put calls at 4,471 bytes. The ranking's median of three epochs was 0.50 s with them and 0.49 s without,
and the hub's CPU 1.9 s an epoch against 1.3 s; the first version took 3.0 s, under more load. Most of what calls still cost the hub is the index, and over
half of that is its commits. Slots and deflating were not measured apart. The price is delay: from a median of 0.8 s to the board to 1.6 s, with a p99 of 3.9 s.

- **Slots** are at most 2.5 s, and the same for the whole fleet, so that the hub commits a slot's batches together. With a timer for each link,
  the quiet at the cut would have added to its wait. So one slot begins 0.8 s after the cut, and the last 1.7 s before the next. A full batch is followed at once.
- **Texts** are deflated against the last 16 KB of the same link, which the cursor resets. Seqs, times and pins are steps from the last call's. Generated
  texts repeat more than real ones, so real ones will gain less.
- **A lost packet** now costs a timeout: by the timers, about 1.2 s for a batch and 2.7 s for the question, which has most of a slot to spare. Commanders' questions keep their spares.
- **The hub** commits no calls from 1 s before a cut until its ranking, or for 2 s after. A new leader asks for no cursor until its first ranking, or
  for 2 s. The stream sent a status first, which waited up to 0.1 s for the index; with a new ranking it no longer does.
  With three hubs and the leader killed 0.3 s before each cut, a client then had the ranking 0.06 to 0.08 s after the hub. With 400 cloudlets it had been 0.6 to 0.8 s.

## Other decisions

- **Muted senders** still get through, as one call and a count twice a minute, listed last. Muting is for a liar's votes, and a liar can drown.
- **An upgrade** makes calls of the last hour's reports only, and of all that no ranking had counted. The first entry of the journal records that line.
- **A new caller reopens** an acknowledged row, and a close names the version that the commander saw, so that nobody is closed unseen.
- **A long text** loses its middle, not its end, where people put the address.
- **An event's reports** come in two round trips: times from every cloudlet, and then only the newest page. One trip would haul a page from each of 400.
  The hub reads each again under the ranking's own catalog before showing it.
- **A feed** is a role below viewer, and not a viewer's token in the address, since addresses end up in proxies' logs and project files.
- **A silent link** ends its part of a page after 2.2 s. It is judged by acknowledgements and not by the answer, so a cloudlet that must count an old epoch again still gets 8 s.
- **A hub that lacks a call's ID** waits until it has all that the leader had, and says 503 if it cannot. Committing the decision unchecked would also do, but not for a reader.

## The load case, after the fixes to rows and later words

`crest-bench generate w --cloudlets 40 --reports-per-hour 200000 --duration 40m`, then `run w --epoch 20s --calls 0.02 --photo-share 0`, which has one device flood.
Once each, side by side, at a load average of 60 to 300, so the delays are rough. Neither broke a budget or a check. Bytes are for a cloudlet and epoch.

| Commit | Mean up, down | Busiest up | Fullest budget | Ranking's median, worst | Calls' median, p99 | Hub's CPU an epoch |
|---|---|---|---|---|---|---|
| 3babf29 | 10,383, 8,834 | 46,628 | 21% | 1.4 s, 2.1 s | 2.9 s, 6.6 s | 4.5 s |
| 60f6fa8 | 12,801, 6,163 | 64,783 | 23% | 1.3 s, 2.6 s | 3.0 s, 7.4 s | 5.2 s |
| d538bd5, on 20 minutes, at a load average of 45 | 14,714, 7,628 | 71,508 | 25% | 0.5 s, 0.6 s | 2.1 s, 4.6 s | 5.2 s |
| The same, two epochs of `--epoch 5m` | 17,995, 7,807 | 70,100 | 5% | 0.5 s, 0.8 s | 0.9 s, 3.2 s | |

Cloudlets now name their writers, and are told of fewer callers. The later commit also reads more reports as calls. The run is too short for a writer's last look, after 11 minutes.
