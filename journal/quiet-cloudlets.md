# Quiet cloudlets send their votes

## The problem

A region is wide and thin: a cloudlet has about a dozen votes an epoch. Thresholds of a few reports prune nothing, and every cloudlet was sent each change of a catalog of thousands of events.
With 500 cloudlets in 75 districts, the catalog took 2.4 KB of a cloudlet's 3.2 KB of messages, and it grows with the region. All of that cloudlet's votes take 0.3 KB.

It cost right events too. The catalog could grow only by what the hub's line carried to every cloudlet, and `Learn` ran two minutes early to give it the time. The first epoch showed 58% of the districts' leaders.

## Options

| Option | Result |
|---|---|
| A stand-in for each quiet cloudlet, outside the coordinator, which gets the encoded questions | Not built. Each would be sent the catalog's update, to parse what the hub has compiled already, and deadlines would allow for bytes that never travel. |
| Give the coordinator all of a quiet cloudlet's votes, as it has them under a small load | Not built. Censuses and books would still need the catalog at the cloudlet, and every partial ranking would store the whole fleet's votes. |
| A stand-in within the coordinator: the cloudlet's `Responder` over a copy of its log, under the hub's own schemes | Chosen. |
| Change a link's kind by ending it | Not built. With short epochs the cloudlet would be missing, and calls and photos would start again. |

The replica of [carried-replica.md](carried-replica.md) lacked a way to read votes again, durable censuses and books, and the log's hash. One mechanism gives all three.
The stand-in's log fails when it lacks something, and notes what. The cloudlet is asked for that, and the work is tried again. Whatever must last goes back to the cloudlet's disk, so a stand-in can be thrown away.

## Each change's own gain

`crest-bench simulate DIR --district-k 10`, on regions of seeds 7 and 11 without outages, one run each. Bytes are the rounds' alone, both ways at IP level, for a mean cloudlet and a true epoch. `--all-busy` gives the figures before.

| 500 cloudlets, 75 districts | All busy | Chosen by bytes |
|---|---|---|
| A steady epoch | 4.7 to 5.1 KB | 1.3 to 1.4 KB |
| The first epoch | 11.3 KB | 1.7 KB |
| An epoch without new reports | 2.8 KB | 0.6 KB |
| Delay when nobody is late | 0.96 to 1.24 s | 0.96 to 1.08 s |

With 2,000 cloudlets in 300 districts a steady epoch took 1.3 KB too: 0.29 KB of votes, 0.37 KB of results, and the rest headers, acknowledgements and spare copies. Rankings came after 1.1 s, or 1.5 s when a link stalled. Computing takes no virtual time there.
The stand-ins took 2.9 CPU-s an epoch, most of it in matching each vote about six times: for samples, the count, the book, the photos and the excerpt. They could share one match, which was not built.
With 10,000 cloudlets in the swarm, the leader's CPU rose from about 19 to 41 s an epoch, and its memory from 1.2 to over 2.2 GB. The hub does what the cloudlets did.

`crest rank` on 40 minutes of that region of 2,000, with the share of the districts' leaders that are shown once:

| Change | First epoch | Mean | CPU-s |
|---|---|---|---|
| Before | 58.1% | 80.8% | 57 |
| The catalog is paced only for producers that are not light | 70.9% | 83.1% | 64 |
| And the lead is 35 s, from 120 | 81.5% | 85.0% | 70 |
| And reports are linked by one likelihood, which is another change | 88.4% | 89.0% | 74 |

The linked ceiling is 93.7% and 95.5%. The first change doubled the districts' needless changes of ID, from 1.2 to 2.6 an hour. With the new linking they are 1.3.

Briefing the successor was measured with 40 cloudlets, a leader that dies 0.2 s after the cut, and an election of 1.2 s. The ranking came within 1.45 s, and after 2.0 s if one cloudlet needed its new link.

The bytes above are from before the excerpt was widened, as the last wrong guess tells. With 500 cloudlets, the mean of nine epochs after the first:

| Excerpt | Results | All | First epoch |
|---|---|---|---|
| The events of its votes, and 8 near ones | 0.33 KB | 1.37 KB | 1.7 KB |
| Also the ruled and the heaviest, made anew as 300 bytes an epoch allow | 0.68 KB | 1.77 KB | 3.4 KB |
| The same at 150 bytes, and its own votes' events are added at once | 0.48 KB | 1.50 KB | 3.4 KB |

The second left a site without its own new events for up to four epochs. With 40 cloudlets in 6 districts, where the excerpt is the whole catalog, quiet cloudlets save only 14 to 27%.

## Wrong guesses

- **Bytes alone should choose.** Cloudlets with 900 votes were then quiet in the daily case, and a new leader's first ranking took 3.5 s in place of 2.1, since their windows came again. A window must now fit a link's first flight, unless the catalog's changes are as large.
- **Every link can start quiet, since its window is empty.** In a saturated fleet on 2 s epochs, the worst ranking of eight seeds averaged 4.1 s against 3.1. Two cloudlets were cut off while quiet, and came back with a backlog of votes. A fleet without districts now starts busy, and a cloudlet that is behind affirms the newest cut first.
- **An unasked affirmation is as harmless as an answer.** It marks the reports as counted, so a cloudlet whose hub was dead showed no backlog. It now waits while the hub owes an acknowledgement.
- **Two timings of a link will have come before its first cut.** A quiet link has only one. So 15 slow links of 500 were left out of the first ranking, until that one was let count twice.
- **A site's own board needs only the events of its own votes.** A post ranks its neighbours too, and showed their resolved events again. A rumour that had been marked false elsewhere came first. A post now gets the whole catalog after each ranking, and every excerpt has the ruled and the heaviest events.
- **The catalog can wait until a surge needs it.** On a 12,000-byte budget, a catalog of 1,400 events then took two or three epochs, and the cloudlet was missing from their rankings. A link whose budget has no room for the whole catalog now stays busy.
- **A stand-in's census always reaches its cloudlet.** If the link ended first and the next one was busy, the cloudlet could not work out its note. A note now brings the scopes of the censuses that its ranking recorded first.

## What is left

- In a fleet with districts, a light cloudlet is quiet whatever its budget. After a surge it could be missing until the whole catalog had come. It now gets [only its part](parts-of-the-catalog.md).
- The short lead goes by the number of districts, which only suggests a thin load. A busy fleet with over 100 districts has a third of the room for its catalog. The lead should follow the load, but it is part of the rules.
- A district's event that begins within the lead still waits an epoch. One more grouping of the region takes about 5 CPU-s, which is too long for after the cut.
- Samples are drawn as before. Drawing every vote of the region added three points in the first epoch and none later, for half as much CPU again.
- No photo of a quiet cloudlet was fetched ahead of the ranking. [Those of likely entrants now are](a-regions-first-photos.md).
