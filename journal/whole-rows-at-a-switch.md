# Whole rows at a switch

## The problem

`--carry` quoted the messages of the open rows, and let the next index sort them again. Model testers showed on real processes that this lost a row's ID, a crowd's count (40 became 18) and its answers' addressees, and that a restore across a switch kept only decisions. In their random trials about one sender's rows in a hundred also sorted differently without that sender's closed rows.

The cause was one: a row is more than its texts, and nothing compared the two sides.

## Options

| Option | Verdict |
|---|---|
| One journal for all operations, with a stamp on each entry | Rejected on paper. A purge would have to cut entries out of hashed volumes, and then derive rows and IDs again |
| Copy the index's records into the journal | Rejected on paper. The index's layout would become a stored format, and it changes in most releases |
| Pin each carried message to its row, as the upgrade does | Rejected on paper. A pinned message ignores later corrections and kin, for ever, and each change to the sorter would have to respect it |
| Carry all of a sender's rows, closed ones too | Exact, but one open call at a call centre would keep hundreds of closed ones through a purge |
| **Carry a closed row only if an open one needs it** | Chosen |

A sender's thread is sorted twice, with and without what would stay behind. If the parts differ, the whole thread goes along. That needs no knowledge of the sorter's rules, so it holds as they change.

Each message travels as the index has it: the reading with its counts, its pin, its carriers, its thread, and the IDs that it bears with their versions. The decisions come first, so a row is whole when it first appears and takes its own ID. No row is spread over two entries, or it would take a new ID before its bearer had come.

Before the switch is proposed, the next journal is sorted into an index in memory, and compared row by row. A difference refuses the switch and names the calls.

## What the property test found

`calls.TestEachRowThatIsNotClosedIsTheSameAfterASwitch` draws messages that mostly bear on each other, with lost disks, decisions and several switches. It compares what the API would show.

| Wrong guess | Failed after | Fix |
|---|---|---|
| A message's place among those of one millisecond does not matter | 69 cases | It decides which caller heads a crowd's row, so it is compared too |
| An answer is addressed only at cloudlets that hold its row's messages | 450 cases | A message can leave the row afterwards. Every cloudlet's list is read |

It then passed 10,000 cases.

## What it costs

`BenchmarkSwitch`, on 8 cores of a machine that was four times overloaded, so the wall times are high:

| Open calls | Wall | CPU for reading | CPU for the check | Journal, before packing |
|---|---|---|---|---|
| 5,000 | 0.5 s | not measured | not measured | 283 bytes a call |
| 50,000 | 11 s | 2.8 s | 2.5 s | 290 bytes a call |

Most of the CPU is the store's lookups. Calls go on arriving meanwhile. The old way was not timed beside it. The command used to give up after 30 s, and now waits.

## A decision that overtakes the switch

Entries that come while the switch is worked out are copied behind it. A reopening of a call that stays behind then names nothing.

| Option | Verdict |
|---|---|
| Refuse after any late entry | A storm never pauses for the seconds that 46,000 calls take |
| Hold all calls meanwhile | It needs a lease across hubs, and delays pleas |
| **Refuse only if a late decision would be lost, and work the switch out again** | Chosen. Reopenings are rare. After three tries the command says to try again |

## At the cloudlets

The cloudlet decides alone what it keeps, from a handover. `cloudlet/store/follow_calls.go` lists the five kinds. Two choices were close:

- **A closed call whose sender has written since** is sent again and opens, without its old decisions. Sending only the new word gave a row with no phone or address. The hubs' list of closed calls would drop it, so the cloudlet names its seqs in its answer, which is committed before any of its calls.
- **An address that stands alone** is kept if its call may wait elsewhere. All of a caller's words would be safer, but that is every recent report, and a purge would then delete little while any cloudlet is away.

For an older disk, the first try trusted a log of the same identity. That failed on real processes: a log takes a new identity as soon as it notices its rollback. The handover now has the hashes of the hubs' cursor, which prove how much the two logs share.

## "This is no drill"

| Option | Verdict |
|---|---|
| A new field of the report | It changes the log, bundles, exports and the mirror's protocol, and an earlier release on the way would drop it |
| **The sender's own words** | Chosen. The form's box adds a sentence, and a text replies "REAL". It survives every way that a report can travel, and works for those who only type it |

The cost is that an actor who types "this is not a drill" is believed. That is the safe side.

## What is left

- A fresh bundle from an away cloudlet still brings back a purged operation's call, if that cloudlet never heard that a commander had acted on it. It looks like a plea that the hubs lack.
- A disk that is lost in a later operation can give a new call the ID of a closed one from an earlier operation. Listing every used ID would add 8 bytes a call to one entry of the log.
- Only the last `accept-clock` is remembered.
