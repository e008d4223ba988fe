# Fetching photos

The hub knows which cloudlets have reports of an event, but not which have photos. It needs one photo for each of 25 events
within 3 s of the cut and three within 5 s, at a 600 ms round trip. The first design searched in waves of questions. Today cloudlets list what they have.

## The floor

The hard case is a photo that arrives just before the cut, or an event that nobody foresaw. Nothing may start before the ranking, or it could delay a pull.

| | Seconds |
|---|---|
| The ranking | 0.5 |
| A request, and the reply's first byte | 0.6 |
| 12,000 bytes at 64 kbps. A quicker link gains little, since each burst starts at 60 kbps | 1.7 |
| The commit | 0.05 |
| One lost packet, which befalls one such preview in five | 0.7 |

That is 2.85 s, or 3.55 s with a loss. So no search, however quick, could meet the goal: it needs no question before the fetch, **and** half the bytes (2.0 s, or 2.7 s).

## What the slow ones were waiting for

A trace of 28 epochs on 80 processes showed every lacking event each second. An event with rare photos put a question to each of its 55 holders in each epoch. The answers took
1 to 3 s, not 0.6: they queued behind previews and texts on the same links, and a holder with four asks open was not asked at all. Only then did a fetch of 12 KB begin.

The wait of over 15 s that an earlier run had shown did not recur, so its cause is not proven. By reading, an event whose last photo looked like another waited 20 s if any holder's answer was missing.
A second guess, that a preview which the ledger turned down made the search forget its other offers, did not reproduce in the old simulation. Both cases now have tests, and the wait for variety is 2 s.

## Lists in place of searches

After each count a cloudlet sends the changes to its lists: for each event, the newest 16 photos, as a seq, an index and four bytes of the file's hash. That decodes nothing.
The list of the cut leaves 0.1 s behind the push, so it is at the hub with the ranking. One request then brings a description, the report and the bytes.
Waves, the yield, the limit on forecasts and the matching of the sample for holders are gone. Questions remain for texts, past rankings, and a scheme that a cloudlet has not counted under.

Real processes: `crest-bench run --epoch 20s --warmup 2 --photo-share 0.05`, 80 cloudlets and 400,000 reports an hour, on a machine with three to seven times more work than cores. Cells are median / worst.

| Build | Seed, epochs | Ranking | One photo | Three | Bytes a cloudlet |
|---|---|---|---|---|---|
| Searches | 502, 28 | 0.60 / 1.24 | 0.97 / 4.42 | 4.16 / 6.24 | 14,621 |
| Lists; small for a first photo, or in a queue | 502, 28 | 0.53 / 1.41 | 0.54 / 1.91 | 2.20 / 4.58 | 12,832 |
| The same, at the highest load | 531, 38 | 0.85 / 2.47 | 0.98 / 3.03 | 2.90 / 5.78 | 12,451 |
| **Small whenever the board waits** | 542, 36 | 0.70 / 1.79 | 0.74 / 3.09 | 2.33 / 4.00 | 11,347 |

Virtual time: `go test ./internal/hub/gallery -run Turnover -v -timeout 1h -epochs 300 -epoch 30s`. The gallery, ledger, photo servers, previews and 80 links are real. Events and counts are modelled, with five entrants an epoch,
three in ten of the new events unforeseen, and 100 photos an epoch. Decoding takes no time. Cells are median / p99 / worst, and the epochs over the goal. The ranking's p99 was 0.50 or 0.51 s in every row.

| Small previews | One photo | Over | Three | Over |
|---|---|---|---|---|
| Never | 2.29 / 3.53 / 3.59 | 17 | 2.94 / 5.24 / 6.32 | 6 |
| For a first photo, or in a queue | 1.90 / 3.09 / 3.47 | 4 | 2.82 / 4.28 / 4.94 | 0 |
| Also for the second, so that two holders race | 1.87 / 2.85 / 3.37 | 3 | 2.82 / 3.90 / 4.66 | 0 |
| **Whenever the board waits** | 1.90 / 3.10 / 3.51 | 6 | 2.42 / 3.78 / 4.56 | 0 |
| The same, seed 2 | 1.91 / 2.95 / 3.59 | 3 | 2.31 / 3.46 / 3.59 | 0 |

The first photo's p99 lies at the goal, on either side of it. The last three rules do not differ there by more than chance. I chose the simplest, which has the most room for three photos when a ranking is late.

The next rows have the second rule, and pictures whose previews took only 8.5 KB, a mistake that flattered them all alike.

| Without | One photo | Over | Three | Over |
|---|---|---|---|---|
| Nothing | 1.90 / 2.73 / 3.80 | 1 | 2.60 / 4.04 / 4.31 | 0 |
| Fetching ahead, which costs a fifth more bytes | 2.13 / 3.17 / 3.30 | 7 | 2.96 / 4.83 / 5.26 | 1 |
| Holding other requests until a first photo has begun | 1.93 / 3.16 / 3.35 | | 2.60 / 3.98 / 5.21 | |

The last matters because a link sends its shortest reply first, so another event's third photo overtook a first.

**What it cost.** The package grew from 2,563 lines to 2,740: lists, and notes that let a restarted hub resume, outweigh the waves. The hub no longer sees a photo's looks before it fetches. One that looks like another is broken off at its description, which wastes up to a round trip's bytes,
and variety is sought among 12 photos, not among all. A photo that the board waited for stays at 6 KB while it is shown; about one in four is, in the model. A HEIC is still decoded on demand, which alone takes the 3 s.

**A hidden photo came back.** Another size has another ID. Hidden photos are also known by their looks, but an earlier release's backup has only their IDs, and an upgrade test failed once.
While any hidden photo's looks are unknown, previews are never small.

**Not built.** Sending a preview unasked would save half a round trip, but 400 cloudlets cannot know which of them should. Spare packets for a first photo would remove most of the 0.7 s.

## Against the goals, and the plan's CPU

Each run was `crest-bench run` on real processes, once, on a machine with two or three times more work than cores. Cells are median / worst, in seconds.

| Case | Epochs | Ranking | One photo; goal 3 | Three; goal 5 |
|---|---|---|---|---|
| Daily, 40 cloudlets, seed 91, photo share 0.02 | 9 of 30 s | 0.45 / 0.52 | 1.37 / 3.21 | 1.57 / 5.70 |
| Daily, 48 cloudlets, seed 94, share 0.05 | 36 of 20 s | 0.47 / 2.32 | 0.49 / 3.18 | 2.13 / 3.58 |
| State, 48 cloudlets in 8 districts, seed 92, share 0.2 | 4 of 70 s | 1.16 / 3.72 | 2.44 / 9.77 | 5.77 / 11.72 |

In the last run a client read every district twice a second. Of 386 rows, 280 got a photo: after 2.2 s at the median, and 9.8 s at worst, against a goal of 60 s.
The benchmark now checks the other rows against the labels of `crest rank`. In three runs of 40 to 56 cloudlets and 8 to 48 districts, all 990 rows that had a photo to be had showed one, within 9.8 s. The other 1,909 had none.

**A real leader of 1,000 cloudlets spent 12 of its 152 CPU-seconds in the plan, with no photo at all.** Four times a second, each of 640 searches went through all its holders twice, to find nothing to do.
A search now picks nothing while nothing is offered, and one with nobody to ask rests for longer as its ranking ages, up to 4 s. A modelled epoch with 100 holders an event went from 9.9 to 1.3 CPU-s, with as many questions.

A later profile of such a leader still had 5 s in the plan, which made a pass at every piece of news, and 2.9 s in reading each text again for each ranking. A pass is now followed by a rest of 0.1 ms for each search, and texts' votes are kept.
With 56 cloudlets and 48 districts, once each, the plan went from 2.8 to 1.2 CPU-s in two epochs. Taking in the rankings went from 0.18 to 0.06 s, but all reading of texts did not fall (0.31 and 0.39 s), since so short a run reads most only once. A full window was not measured.

**The daily goals are still missed in the worst epoch.** By reading the link's code, spare packets would not help as was guessed above. On 64 kbps they take nearly as long as the loss that they cover. Only a preview of under 6,000 bytes is left, and it was not tried.

# The first design, and what still stands of it

Its goals were 10 and 30 s. The benchmarks named below are in the parent of "Have cloudlets list their photos, and fetch without asking first".

## Whom to ask

Ten seeds of the plan's simulation (`TestDailyCaseMeetsItsGoalsThenFallsSilent`: 400 cloudlets, 25
events that all list their holders in the same order), and `TestFindsTheOneHolderWithAPhoto`. The
model has no decoding time, and answers cost it no bytes. Each variant is a one-line change to
`ask.go` at commit 8c4d2c7.

| Variant | One each, worst | Three each, worst | Asks, median | The one holder in 400 |
|---|---|---|---|---|
| Waves from 3, the quickest of the heaviest (chosen) | 4.5 s | 9.05 s | 55.5 | 5.9 s |
| Waves from 1 (`firstWave = 1`) | 4.55 s | 9.8 s | 72.5 | 6.5 s |
| Waves from 3, simply the heaviest (`quickest` looks at only n) | 4.65 s | 7.9 s | 15 | 5.9 s |
| Everyone at once (`firstWave = 400`) | 2.65 s | 2.65 s | 400 | 3.5 s |

Asking everyone is fastest, but puts 10,000 questions to the fleet, and has cloudlets decode
thousands of photos to use 75. I expected spreading the first wave to beat asking the heaviest, and
in this model it does not: the search widens anyway once a holder's line is long. I kept it for two
things that this run leaves out. It passes over links with tiny budgets, and it does not give one
cloudlet every event's decoding. That is reasoning, not a measurement.

Waiting for all of a wave's answers found the lone holder in 8.6 s, since some packet is always
lost in a wide wave. Moving on at three quarters gave the 5.9 s.

## Cloudlets without photos

A holder with no photo may get one later, so it cannot be asked just once. Asking each epoch cost
10,707 asks over 20 epochs of a simulated fleet without photos. Instead the hub leaves one stream
open to each cloudlet, which stays silent until the first photo is saved. The same run then takes
at most 25 asks, all for sample texts. Once a cloudlet has any photo it is asked each epoch about
its events that are short of three, in one batch. A mark for "nothing new since" would save that
too, but a photo saved between the cut and the question would slip past it, so it was not built.

## Stalls

A link that is out of budget and a dead one look the same for minutes. Cancelling after a timeout
would never finish a preview on a 12 KB budget, and waiting would miss the goals. So a transfer that
lags stays open but stops counting, and a stand-in starts beside it. The price is wasted bytes when
both deliver.

The simulation caught one mistake here. Requesting the next preview early, to hide the round trip,
split a tiny budget between two: 12,000 bytes arrived and no photo. A holder that is short of
budget now gets one at a time.

## On real links

`go test ./internal/hub/gallery -run NONE -bench ColdStart -benchtime 1x`, at 481f85f: 40 cloudlets in one
process, with real stores, QUIC and emulated links of 64 to 512 kbps, a 600 ms round trip and 2%
loss. 25 events enter at once, and the photos are synthetic, 640x480. Times are from `Want`. Link
bytes are both ways at IP level, for about 812,000 bytes of previews. Each cell has a run just
before the last two changes above, then one at 8c4d2c7, on a busy machine.

| Case | One each | Three each | Link bytes |
|---|---|---|---|
| 10 holders an event | 3.3, 4.5 s | 4.4, 8.3 s | 1,048,350; 999,721 |
| 2 holders an event | 4.8, 4.1 s | 7.5, 8.2 s | 1,033,563; 1,000,710 |
| 10 holders, a quarter of the links (the fastest) fallen to 20 kbps | 7.2, 8.0 s | 9.5, 10.0 s | 1,379,164; 1,168,191 |
| No photos, texts only | | | 11,982; 11,906 |

## Fetching ahead, measured speed and the hush

`go test ./internal/hub/gallery -run NONE -bench Entrants -benchtime 1x` holds all four designs. It has 40
cloudlets on real links of 64 to 512 kbps, and six epochs that each rank 25 new events. The forecast
comes 8.5 s before the cut, and is right about 20 of them. Photos are crops of the real ones. A ranking
is one push from every cloudlet, so there is no pull round. Times are in seconds from the cut, over
150 events, and about 826 KB an epoch is shown. One run each at 84852a9, side by side on a machine
with several times more work than cores.

| Links | Design | One: median / p99 | Three: median / p99 | Worst push | Wasted KB an epoch |
|---|---|---|---|---|---|
| 2% loss | Chosen | 1.8 / 4.3 | 4.4 / 7.0 | 0.39 | 71 |
| | Not ahead | 3.6 / 4.8 | 4.4 / 6.0 | 0.38 | 0 |
| | Declared speed | 1.8 / 4.0 | 4.2 / 8.9 | 0.38 | 73 |
| | No hush | 1.4 / 3.7 | 3.8 / 5.6 | 0.38 | 76 |
| 10% loss | Chosen | 2.0 / 5.7 | 5.6 / 10.4 | 1.19 | 100 |
| | Not ahead | 4.4 / 8.0 | 6.2 / 10.2 | 1.22 | 40 |
| | Declared speed | 1.4 / 6.6 | 5.4 / 9.2 | 0.41 | 125 |
| | No hush | 1.7 / 5.2 | 5.1 / 9.8 | 0.42 | 104 |
| A quarter fallen to 20 kbps | Chosen | 1.9 / 4.3 | 4.8 / 12.9 | 0.57 | 116 |
| | Not ahead | 4.2 / 7.4 | 5.7 / 10.8 | 0.56 | 51 |
| | Declared speed | 2.0 / 8.2 | 6.9 / 12.6 | 0.70 | 150 |
| | No hush | 1.9 / 4.2 | 4.8 / 10.6 | 0.58 | 123 |

- **Fetching ahead** halves the median wait for a first photo, for 60 to 70 KB an epoch, most of it
  the five wrong guesses. It does nothing for the third photo, since only one is fetched ahead.
- **Measured speed** matters only where a link is not as declared, and there it halves the p99.
- **The hush** shows no gain here, because most transfers end long before the cut. Pushes of 1.2 s at
  10% loss came only in two of the three runs with a hush; I take them for lost pushes, but did not trace them. In
  an earlier run (63e9a40), where two cores made the transfers run late, the worst push among
  stragglers was 1.17 s without it and 0.59 s with it. I kept it because a full-size photo is always
  under way at some cut.

A forecast's event IDs are provisional, so a photo fetched for one could end up under another event.
Hence drafts: they only put a preview on the disk, and the cloudlet must offer it again under the
published scheme. That costs one round trip, and needs the cloudlet to offer its cached previews
first, or it would name newer ones.

With flat scores, the forecast is mostly noise. In `crest-bench run` (100 cloudlets, seven timed
epochs of 20 s, 63e9a40) drafting every likely event raised the bytes of a cloudlet's epoch from 7,463
to 10,993. The slowest event's first photo went only from 10.7 to 8.5 s at worst, and from 5.8 to 6.3 s
at the median. So the drafts are now limited by how many came true the last time. With that and the
changes below (84852a9, six timed epochs) the bytes were 7,800, and the first photo took 5.8 s at the
median and 6.6 s at worst. At 10% loss it took 7.4 and 13.2 s, which misses the goal.

That run also showed what the simulation had hidden: when only a few reports have photos, most of
the wait is waves that find nothing. The first wave now widens with the recent share of empty answers.

## A bug that looked like slow links

A trace showed healthy holders being rested, and transfers starting again part of the way through.
After a lost packet, QUIC hands over the last bytes together with the end of the stream, and the
read loop took that for an error. The in-memory pipe of the tests never does this. Without fetching
ahead, at 2% loss, the waste was 91 KB an epoch before the fix and none after, though the first run
was also short of cores.

## Full-size photos

One long stream would have been simpler, but cannot yield to a preview or keep to a share of the
budget. Slices of about 4 s lose one round trip each, and give progress, resumption and copying
between hubs with one mechanism. Requests stay out of the hubs' log: of two records the further one
wins, so a request works on any hub and needs no leader to accept it. Neither alternative was built.

## Retention

The limit is a number of events, not an age, because a week can rank 100 events or 50,000. A preview is
deleted only when two sweeps in a row find it unused, since it reaches the disk, and the other hubs,
before any record names it.

## No refresh

Rankings do not store their photos; they look them up by event. Replacing one would change rankings
that are already published, and would cost bytes for ever. So the first three stay, and the
replacement of a hidden one is added after them. Only a split
starts afresh, and the gallery remembers what the event showed up to that epoch.

## How much of a text

A sample was first cut at 160 bytes, as one SMS is. But the place and the need often come last, and a
commander has no other way to read a report. On the non-empty texts of two real sets:

| Limit in bytes | Disaster messages (2,794): cut, mean bytes sent | San Diego requests (6,482) |
|---|---|---|
| 160 | 35.1%, 118 | 11.4%, 58 |
| 320 | 3.1%, 139 | 2.9%, 67 |
| **500** | 0.8%, 141 | 1.1%, 71 |
| 1,000 | 0.5%, 145 | 0.1%, 73 |

500 costs about 23 more bytes a sample. 1,000 gains little, and lets three long texts take half of the least preview's room.

## Rare photos on real processes

With the gallery in the ledger, a first photo took longer than at e62e221. A trace of every question, offer and transfer showed four causes, none of which the simulation had, since there most holders have a photo.
In this workload an event has up to three photos among some 40 holders.

| Cause | Change |
|---|---|
| A holder had one ask at a time, and questions about texts kept most busy. A wave meant for all reached 1 to 5, and a search took up to seven round trips | A holder may have four asks, if the later ones are about photos |
| The first wave was at most 12 wide | It follows the yield up to 192 |
| A ranked event without photos was not looked at ahead of the cut | It is, among all its known holders |
| The forecast comes 5 to 7 s before the cut, so its offers came just after the last start at 4 s | A transfer may start later if it should end before the pause |

`crest-bench run`, 60 cloudlets, 300,000 reports an hour, seven timed epochs of 20 s, at a load of 30 to 180. Each pair ran side by side. Cells are median / worst, in seconds.

| Build | One photo | Three | e62e221 beside it: one | Three |
|---|---|---|---|---|
| Before | 5.8 / 8.8 | 5.8 / 12.5 | 3.2 / 4.4 | 3.7 / 7.4 |
| Before, again | 5.9 / 8.3 | 8.6 / over 19 | | |
| The first three changes | 3.5 / 5.4 | 4.9 / 9.8 | | |
| All four | 3.7 / 5.4 | 3.5 / 9.6 | 3.4 / 7.1 | 4.7 / 9.6 |
| All four, seed 2, at the highest load | 4.5 / 6.3 | 4.7 / 5.7 | 4.4 / 6.1 | 5.1 / 7.6 |

The fourth change moved fetches ahead of the cut in the trace, but seven epochs do not show its gain. The goal of 3 s is still missed. The slowest events had their only photo sent after the forecast, which in a 20 s epoch
leaves out two fifths of the reports, or were not foreseen. They then need the ranking (0.7 s), a question (0.9 s) and a fetch, which takes 2.3 to 3 s at 64 kbps. Sending a preview unasked behind its offer would save a round trip; it was not built.
