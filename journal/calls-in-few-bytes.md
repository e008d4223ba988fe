# Calls in fewer bytes

## The problem

In true five-minute epochs, calls took 15.4 KB of each link, more than shipping every report's text does. The first sections tell how they came to 8 KB. A better reader then found twice as many messages, and [the last sections](#slots-of-15-s) have today's figures.

## What the traffic is

The wrong guess was that most calls are witnesses of a few big events, and can travel as counts. This is one cloudlet's mean in the fourth epoch of the daily case (seed 23, 400 cloudlets):

| Messages | Count |
|---|---|
| Pleas that speak of their sender | 22.0 |
| Other pleas with an address or a flat | 11.8 |
| Other pleas that match no event | 13.0 |
| Callers' later words | 9.1 |
| Other pleas about a known event | 6.5 |

Only the last row can hold witnesses. So summaries could save a tenth of the daily case at most. The cost is in packets: one with its acknowledgement takes 108 bytes before any payload.

## What each change gained

Each run is `crest-bench run --epoch 5m --photo-share 0` on 40 cloudlets with the daily load each (seed 41), with a log of every packet patched into the link.
The figures are the dispatch lane's, for a cloudlet and epoch, both ways, over the second and third epochs. Each version ran once. The reader changed between the second row and the third, so their calls differ a little.

| Version | Packets | Payload | IP bytes |
|---|---|---|---|
| 068a042 | 153 | 6,931 | 15,415 |
| [Messages known by their origin](calls-as-sets.md) | 153 | 6,473 | 14,954 |
| One stream, with the writers' names in it (13f5ecf0) | 82 | 5,056 | 9,355 |
| **And a model in place of deflate** (8ed74708) | 82 | 4,113 | **8,420** |

In the last run a client asked for changes ten times a second. Of 1,465 pleas with a word such as "we" or "I", the median reached it in 2.3 s, the p99 in 4.0 s and the worst in 4.9 s. For all 5,937 calls the p99 was 14.9 s, and the worst 22.0 s.
Calls with an address were made prompt after that run, which adds a few packets.

### The stream

The hub used to ask for each batch, and its question said that the last was committed. But the cursor in the ledger already makes a lost batch safe.
So a cloudlet now sends unasked, and wants a confirmation only every 4 KB or so, to bound what the hub holds. The link's own acknowledgement paces it.

When to send was simulated on the daily case's arrival times. These are packets and acknowledgements for a cloudlet and epoch:

| Prompt are | At once, then a rest of 2.5 s | At once, acknowledged within 3 s | Gathered for 3 s |
|---|---|---|---|
| All 62 messages | 99 | 100 | 69 |
| The 48 calls of no witness | 84 | 81 | 61 |
| The 22 pleas that speak of their sender | 52 | 49 | 42 |

Five seconds leave about three to spend, and gathering uses them better than a held acknowledgement. So a busy link sends on the fleet's common slots of 3.5 s. A tick, someone dying, and any call on a calm link still go at once.
The last row was rejected: the reader finds no sender in "Help! need an ambulance".

### Following a caller

| Option | Verdict |
|---|---|
| Tell every cloudlet of every caller, while they are few | Deleted. A caller costs 9 bytes on every link, and a writer 3 on one, so naming wins in any fleet of three or more. |
| Name the writers in 4 bytes, in an exchange of their own, and look each up three times | The old way in a busy fleet. |
| **Name them in a Rice code, in the packets of calls, and look each up once** | Chosen. A name has 8 bits more than it takes to tell the callers apart. Two bitmaps spare the index most looks, and the hub matches new callers against the last 16 minutes' names in memory. |
| Leave out those who only report a known event | Not built. That is 103 of 349 names, or 0.3 KB, but a caller's "the water is rising" at another shelter could reach no row. |

Names grow with the callers of the last hours, by about half a byte over these short runs.

### Compression

Bytes for one message, two to a packet, once a link has run for a while. The real texts are direct messages of the Disaster Response Messages set (Robert Munro, CC BY 4.0), which were only measured.

| | A daily message's texts | The whole message, first epoch and fourth | Real texts, in English and as written |
|---|---|---|---|
| Plain | 102 | | 105, 100 |
| zstd, with a dictionary and the last 16 KB | 46 | | 62, 62 |
| Deflate, with the last 16 KB (13f5ecf0) | 35 | 65, 53 | 49, 51 |
| **Package `squeeze`, with 40 KB a link** | | **46, 41** | **36, 36** |
| The same with 72 KB | | 44, 37 | |

The libraries' rows for real texts include the lengths of ten empty fields, which flatters `squeeze` by a few bytes. Its price is 400 lines, and 24 KB more for each link at the hub.
A prototype with seven contexts and a 512 KB table took 44 µs a message and gave 35 and 37 bytes for the real texts, so the version with four contexts was kept. Its own CPU was not timed.

### The roofline

This is one cloudlet's epoch on real processes: 24 cloudlets with the daily load each (seed 43), the mean of two true epochs, with about 58 messages.
The floor keeps what the goals demand: a plea in 5 s at the p99 with 2% loss, a seal on each packet, and every caller followed.

| Part | Floor | Measured | How the floor is reckoned |
|---|---|---|---|
| IP, UDP and seals | 3,170 | 3,470 | 36 packets and 36 acknowledgements, at 28 + 16 bytes |
| The link's own headers | 220 | 700 | 3 bytes a packet |
| Messages | 2,030 | 3,830 with the names | 35 bytes each, which a model of twice the size reached |
| Names of writers | 1,000 | | 349 names, of about 23 bits |
| Resends | 200 | in the above | 2% of each way, and what follows |
| **In all** | **6,600** | **8,000** | |

So calls are at 1.2 times their floor, and the floor is 2.6 times the goal. **The headers alone are over the goal.** With the daily case's arrival times, these are the packets of a cloudlet's epoch:

| Prompt are | Packets | Verdict |
|---|---|---|
| As now, in slots of 3.5 s | 35.8 | |
| The same without other people's addresses | 34.3 | Rejected: 0.15 KB for a slower rescue |
| Only pleas with a contact, or a word such as "I" or "we" | 27.9 | Rejected: "Stranded, send a crew" has none. Even this leaves 2.5 KB of headers |
| As now, 3 s after the first that waits | 31.6 | Rejected: 0.45 KB, but each lone plea would wait the whole 3 s |
| As now, in slots of 4 s | 34.0 | Rejected: with the board's pulse, the p99 would pass 5 s |
| None: all wait 20 s | 10.4 | Misses the goal for pleas |

The wrong guess was that looser rules of haste would save a quarter. But 38 of the 59 prompt messages speak of their sender.

A message of the fourth epoch takes 38.9 bytes. Its text has 15.2, its sender's name 6.5, the place's words 4.8, its ID 4.0, its pin 3.4, its time 1.8, and the rest 3.2. The name, the ID and the pin are random, and cannot shrink.
These were reckoned and not built:

| Idea | Would save at most | Why not |
|---|---|---|
| Give a place as a span of the text | 0.15 KB | 2% |
| Seals of 8 bytes | 0.6 KB | ChaCha20-Poly1305 has no such mode, and crest writes no cryptography of its own |
| Leave 40% of the packets unacknowledged, which a p99 allows | 0.8 KB | It would delay one plea in 125 by seconds, to meet the letter of a goal |
| Name writers every 100 s | 0.2 KB | A word at another cloudlet would take over 30 s |

These runs had the same 24 cloudlets and workload, once each, and no violation. The ranking's lane carries far more at 24 cloudlets than at 400, since each sends a larger share of the sample.

| KB a cloudlet and true epoch | Calls | Ranking | All, by the benchmark | Own pleas to the index: median, p99 | Other calls, p99 |
|---|---|---|---|---|---|
| 068a042 | 13.8 | 7.4 | 23.2 | 0.7 s, 3.0 s | 3.0 s |
| d4b0b6e2 | 8.1 | 7.4 | 18.2 | 2.0 s, 4.0 s | 12.9 s |
| Shipping each text once, in virtual time | | | 13.2 | | |

"Own" means a tick or a word such as "we". At night, with four reports an hour at each cloudlet, calls and names took 0.03 to 0.16 KB of an epoch's 2.6. The rest is the ranking and keep-alives.

## Crowds: a summary, or every call

`alarm.BenchmarkCrowd` has 2,000 witnesses at one cloudlet, in up to 640 wordings.

| Design | Bytes a witness | Messages at the hub |
|---|---|---|
| Every call | 30.0 | 2,000 |
| Only word-for-word repeats as counts (13f5ecf0) | 28.3 | 1,764 |
| **The first eight, each graver one, the newest, and a count** | **7.6** | **28** |

Those were measured with deflate. Seven bytes are the sender's key, which keeps the count of reporters exact, and lets a witness who is later in danger be heard.

**The first rule for a witness was wrong.** It wanted none of a list of words such as "my" and "behind". A model tester got 13 households into a crowd's row, such as "Wife and kids trapped in Cypress Towers", and a plea in Creole. With summaries, those words would not have travelled.
The list is now of the words that a witness may use, so a missing word costs a row and hides nobody. The price is that many true witnesses keep rows of their own.

## The hub's index

CPU for each of 300,000 daily messages, with the ledger's, 290 to an entry. The figures are for the last 100,000, and each group ran side by side on a loaded machine.

| Version | µs a message |
|---|---|
| A cache of 16 MB | 679 |
| **A cache of 128 MB, and memtables of 32 MB** | 322 |
| And later compactions | 341 |

| Version | µs a message |
|---|---|
| That cache | 340 |
| **And no look for a thread or a row that cannot exist** | 293 |
| And Bloom filters on the last level | 288 |
| And long values kept apart | 299 |

The last two were dropped. At 293 µs, the daily case's 25,000 messages take 7 s, which alone is over the hub's goal of 6 s. The profile is now flat: a quarter is look-ups and a fifth compactions. The next gain needs fewer keys for each message, which has about a dozen.

A second pass replayed 350,000 daily messages, 340 to an entry. The figures are for the last third. Each group ran side by side on a loaded machine, and the first version at another time, so its allocations say more than its time.

| Version | µs a message | Bytes allocated |
|---|---|---|
| Before | 296 to 335 | 44,400 |
| **A row's household is kept while its sender is sorted** | 271 | 31,300 |
| And one iterator for all of an entry's look-ups | 267 | 31,400 |
| **And a row's only item is kept in the row** | 257 | 31,000 |
| **And busy senders' messages stay decoded** | 242 | 28,800 |
| And compactions wait for 12 files | 232 | 28,600 |

| Version | µs a message |
|---|---|
| The second version above | 253 |
| **The three bold ones, and no look for a message or an ID whose number is above any used** (82aab927) | **211** |
| And compactions wait for 12 files | 196 |
| And memtables of 64 MB | 234 |

The iterator gained nothing: the wrong guess was that setting one up costs more than the search, but it seeks in every level, where a plain look stops at the first hit. Later compactions were dropped, since every page would read more files.
In a profile of a real hub at the daily load, decoding takes another 55 µs a message, and following callers 13. So calls still cost the hub 6 to 8 s of a daily epoch, before their packets, and **its goal of 6 s in all is missed.**

## Faults on the way

- **The stream filled its part of the budget.** Waiting for each commit had been an unplanned limit. In a torture, a link of 12,000 bytes sent 5,300 an epoch for its backlog. A backlog is now held to about the old rate. Rankings in that run were late too, but so were those of a control without the stream.
- **Calls counted as waiting that were not,** which drew about ten reports of health an epoch. First the lingering ones counted. Then a delivered frame seemed undelivered while the next was under way, since the lane's length prefixes were not counted. The second fix has a test, and was not measured on a cluster.

## Must every packet be acknowledged?

The floor above assumes so. These schemes were simulated on the daily case's own arrival times (seed 23, 400 cloudlets, four epochs), with 2% loss, 47 bytes a packet, 38 a message, and 0.3 s each for the way and the commit.
The bytes are all but the messages themselves, for a cloudlet and epoch. None was built.

| Scheme | Slot | Bytes | A plea's p99 | Over 5 s | Worst |
|---|---|---|---|---|---|
| **Acknowledge each packet** | 3.5 s | 3,510 | 4.1 s | 0 | 5.0 s |
| The hub reports gaps, and acknowledges one packet in eight | 3.5 s | 2,040 | 7.4 s | 1.9% | 25 s |
| The same | 2 s | 2,440 | 5.3 s | 1.1% | 23 s |
| Each packet repeats the last one's messages | 3.5 s | 4,260 | 7.0 s | 1.7% | 24 s |
| The same | 2 s | 4,650 | 4.7 s | 0.95% | 23 s |
| Send each packet twice | 4.4 s | 5,640 | 5.0 s | 0.03% | 26 s |
| A link that fills most slots sends in all, and the hub reports a silent slot | 3.5 s | 3,100 | 4.1 s | 0 | 5.0 s |

The wrong guess was that the next packet comes soon enough to show a loss. Only 55% of packets have another in the next slot, and that is 3.5 s away. Two messages also cost more than an acknowledgement, so repeating them loses.
Only the last scheme keeps the goal. It would save 0.4 KB, on a third of the links, for a second way of finding losses in the link layer.

With today's reader a cloudlet's epoch has 76 messages. Their 2.7 KB, the names' 1 KB and the 1.7 KB of headers on their own packets make 5.4 KB **with no acknowledgement at all.** So 6 KB with the ranking cannot be met while 18% of reports must reach a commander in seconds.

**Crowds save almost nothing in the daily case:** about 25 of its 30,000 messages an epoch are a witness's by the strict rule. A fifth match an event, but add words such as "kids and elderly here".

## Slots of 15 s

`TestAWorkloadsCallsArriveInTime` replays a generated case through real alarms, links and a leader, in virtual time, with 2% loss. These are means for a cloudlet and true epoch, with seed 71, after a warm-up. There is no ranking, and an idle link's keep-alives take 940 bytes.

| Before the change | Daily, 20 cloudlets | State, 32 | Region's peak, 100 |
|---|---|---|---|
| Calls, later words, possible pleas' texts | 92, 23, 16 | 68, 20, 14 | 1.8, 0.5, 1.8 |
| Their payload | 5,820 | 4,700 | 210 |
| Stubs of possible pleas, at about 9 bytes | 750 | 810 | 1 |
| Names of writers | 730 | 760 | 35 |
| The hub's word of callers, and confirmations | 330 | 310 | 27 |
| Headers, acknowledgements, keep-alives and resends | 7,770 | 6,610 | 1,530 |
| **In all** | **15,400** | **13,190** | **1,800** |

Answers to callers cost nothing until a commander gives one, so they are not in the table.

Half of the bytes were packets, because most calls speak of their sender, and so went in slots of 3.5 s. The goal is now 5 s for a tick or someone dying, and 30 s for any other call. So the question of whose plea a call is was deleted, and all but the grave ones wait for one slot.

| Slot | Daily bytes | Frames | A call's median, p99 |
|---|---|---|---|
| 3.5 s, or 24 s for calls about others | 15,400 | 52 | 1.9 s, 11.1 s |
| 10 s | 12,450 | 33 | 5.0 s, 10.4 s |
| **15 s** | **11,310** | 24 | 6.9 s, 15.3 s |

The state case fell to 9,850 bytes, and the region to 1,600. A grave call's p99 stayed at 1.1 to 1.3 s. **The price is that a sender's own plea on a busy link takes up to 16 s, where it took 5.** A link with under a message a minute, as nearly all of a region's are, still sends at once: its median is 0.4 s.
A slot of 20 s was not tried, since a caller's word at another cloudlet needs two slots.

Two smaller changes are in those figures. A report that travels no longer has its sender named, which with the slots took the hub's notes from 11 to 6 an epoch. The name in a report that only tells of other people's trouble may wait 75 s, and frames of names alone in the region fell from 2.8 to 1.6.

**The floor is above the daily goal.** The payload is 7.2 KB, and twenty packets with their acknowledgements take 2.2 KB. So calls alone need 9.4 KB of the 11 that the goal gives everything.

## Beats of 3 s

Slots of 15 s bought bytes with a plea's delay, which no goal allows. So a slot now has five beats. Any call goes at the next beat, and so does any word of its sender that is not plainly about something else. Possible pleas, stubs and names still wait for the slot, or ride along.

| Daily, 20 cloudlets, seed 71 | IP bytes | Frames | A call's median, p99, worst |
|---|---|---|---|
| Slots of 15 s | 11,045 | 24 | 6.9 s, 15.3 s, 16.5 s |
| **Beats of 3 s** | **15,297** | 59 | 1.9 s, 3.4 s, 4.7 s |

The p99 is better than it ever was, since calls about other people no longer wait either. The 4.3 KB are 35 more packets with their acknowledgements, at 113 bytes a pair, of which 88 are IP, UDP and seals.
We found no other way to save them. Every scheme [above](#must-every-packet-be-acknowledged) that drops acknowledgements delays the plea whose packet is lost, and the one that does not saves 0.4 KB. A region's links are calm, so they send at once either way.

## A backlog

`TestABacklogDrainsAtTheRateOfItsLink` has 3,000 calls wait behind a cut, or 750 on the least budget.

| Link | Before | Now | The link's limit |
|---|---|---|---|
| 22 kbps | 185 s | 53 s | 48 s |
| 64 kbps | 61 s | 21 s | 16 s |
| 512 kbps | 7 s | 3.4 s | 2 s |
| 12,000 bytes an epoch | 41 min | 41 min | 31 min, measured without the grave calls' reserve |

A batch was sized by its bytes before packing, which are five times those after it, so most packets were nearly empty. The fixed limits on bytes in flight also suited only the slowest link. A larger fixed limit was rejected, since a grave call would wait behind it whenever a shared terminal is slower than its cloudlet believes. The limit is now what the link, or the hub, has passed in its quickest time plus half a second, or a second.

**The wrong guess was that small batches explained why 12,000 bytes had become 40% slower.** A fifth as many frames changed nothing, because the link had been joining them. The reserve alone costs a third, and it stays: without it, a plea about someone dying can wait for an epoch.
