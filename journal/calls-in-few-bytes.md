# Calls in fewer bytes

## The problem

In true five-minute epochs, calls took 15.4 KB of each link, more than shipping every report's text does. The goal was 2.5 KB. **They now take 8.4 KB, so the goal is missed.** This page says where the rest goes.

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

### What is left

Of 8.4 KB, 4.3 are the headers of 38 packets and their replies, about 2.6 the messages, and about 1.1 the names. With 2% loss, a p99 of 5 s needs an acknowledgement for each packet.
So 2.5 KB cannot be had at this load while every plea travels in 5 s and every caller is followed.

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

## Faults on the way

- **The stream filled its part of the budget.** Waiting for each commit had been an unplanned limit. In a torture, a link of 12,000 bytes sent 5,300 an epoch for its backlog. A backlog is now held to about the old rate. Rankings in that run were late too, but so were those of a control without the stream.
- **Calls counted as waiting that were not,** which drew about ten reports of health an epoch. First the lingering ones counted. Then a delivered frame seemed undelivered while the next was under way, since the lane's length prefixes were not counted. The second fix has a test, and was not measured on a cluster.
