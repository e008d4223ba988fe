# A ranking is sent ahead

## The problem

With hubs 600 ms apart on lines of 2 Mbit/s, a commit should take one round trip and about 100 ms, which is 25 KB. A region's ranking had 153 KB even [as deltas](steps-as-deltas.md), so its commit took 1.27 s of a delay of 2.85.

We read every entry and stored value of kept virtual runs, and compressed each column of the deltas by itself. This is one true epoch of 1,000 cloudlets in 300 districts, with 16,700 reports. KB, for one hub:

| Kind | Sent before | Sent now | Stored before | Stored now | What is new in it |
|---|---|---|---|---|---|
| Rank | 153 | **27 to 33** | 107 | about 130 | 8 for the logs' hashes, and about 10 for the last 35 s of reports |
| Its draft | | 126 to 153 | | in the above | |
| Learn | about 550 | 420 | 53, and 13 of retired IDs | the same | 50 for the catalog, and the trail's new reports |
| A revision for one cloudlet | 3 to 5 | the same | 2.5 | the same | |
| Votes of a partial ranking | 1,300 | about 300 | 1,300 | about 300 | 220 |
| Calls: 6,900 messages | 1,200 | the same | 1,300 | the same | 510, with each field in a column |
| Their index | | | 5,100 | the same | Nothing: it is derived |
| Sample texts | 16 | the same | 16 | the same | |
| Links' budgets | 54 | the same | | | |

The figures with "about" are scaled from 250 cloudlets, or reckoned. Health is not committed. The Raft log and its snapshot are bounded, so they add to the disk only in the first epochs, as does the doubling of `ledger.db`.

**The disk's goal of 1 MB an epoch is out of reach at the peak.** Two reports in five travel as a call, a caller's word or a possible plea. Their journal's floor and the steps make 0.75 MB, and their index alone takes five times the goal. Without calls an epoch stores 0.2 MB, or 0.5 while rankings are partial.

## The options for the ranking

| Option | |
|---|---|
| Commit the ranking first, and its state and snapshot after | Not built. It would send about 60 KB first. If the leader died in between, no later step could follow exactly, and `crest verify` would have to know of a lost state. |
| Leave out what followers can derive: descriptions from the catalog, scores from the shares | Not built, but for the marks. By the columns it would leave about 64 KB. Each derivation would become part of the stored format, and have to give the same bytes in every release. |
| **Rank the votes that the hub already holds, and commit that as a draft** | Chosen. Stand-ins hold a quiet cloudlet's votes up to the learning cut. The draft is only a base for deltas, so it may be wrong in any way, and it follows any later change to the step's types. |

The draft goes right after Learn, or after the second learning cut if there is one, and never in the last 5 s. Hubs that stand together get none, and nor does a fleet that is mostly busy.

| Each step, for 1,000 cloudlets in virtual time | Entry | Commit | Ranking delay |
|---|---|---|---|
| Before | 153 KB | 1.27 s | 2.75 to 2.85 s |
| With the draft | 27, 33, 33 KB | 0.76, 0.78, 0.78 s | 1.80, 1.85, 1.90 s |

The delay also gained 0.3 s from a fix to the fleet's clock. Of the 33 KB, the hashes and cuts take 11, the ranking 8, the snapshot 6, the state 7 and the fact 1.6.

**The price** is one more Rank at the leader, and one more step to apply at each hub, both away from the cut. The history stores both deltas, which is a fifth more for a ranking. Hubs send each other a fifth more for it too.

## Wrong guesses

- We expected a draft that lacks 5% of the reports to leave a tenth of the entry. With 250 cloudlets it left half, 20 KB of 40. A dozen of them were busy, and so absent from the draft, and those hold a share of nearly every heavy event. They are now guessed from Learn's sample, whose own gain was not measured.
- We took Learn's entry for the trail. Over half of it was the events' anchors: short strings of base64, which went whole whenever one anchor changed. As runs of the old bytes they take 18 KB in place of 66, with 250 cloudlets.
- The first version spun for ever in virtual time. It asked to be woken at a time that had passed, since the coordinator's clock stands still between two looks at the fleet.

## The votes of partial rankings

Each partial ranking stored every cloudlet's whole window, and sent it to both other hubs. In a large fleet nearly every ranking is partial at first. A record now has a piece for each cloudlet and epoch, and points to a piece that one of the five records before it holds. A checksum covers the whole, so a lost record costs only the revision's chance to keep a cloudlet that has gone.

So a record stays until every window that holds its epoch is complete. A revision of an old epoch now sends only its changes too. The limit of 256 MB lasts about three days of a region's peak, where it lasted 16 hours.

## Tried for the calls, and not kept

| Idea | Gain | |
|---|---|---|
| A trained zstd dictionary of 8 KB for their entries | 21% | Less in a larger fleet, whose entries are fuller. It would be part of the format for good. |
| zstd for Snappy in the index, with blocks of 16 KB | 23% | Writing the tables took four times as long. |

## Damage

Several hubs already mend each other's values one by one, whether whole or deltas, and now a test shows that later rankings are read through a mended one. So they store small texts as deltas too, and the simulator's fleets exercise that. Only a lone hub still stores those whole.

## A hub that catches up, and a district that returns

All of these ran in virtual time, with no violation.

| Case | Result |
|---|---|
| An empty hub replaces the leader of 1,000 cloudlets | It is ready after 111 s. The next ranking takes 1.89 s, against 1.85 and 1.83 before. The failover itself took 7.1 s. |
| The same with 250 cloudlets and epochs of 60 s, so that it catches up across two cuts | It is ready after 98 s. Those two commits take 0.70 and 0.72 s, and the others 0.71 to 0.87. Learn ends as late as 8 s before the cut, where it had 15 to 20. |
| 12 of 40 cloudlets return after three hours, to three far hubs | All are in the latest ranking after 7 s. The 23 revisions of the past take 27 s. The next rankings take 1.59 s, as before. |
| One of six returns after three days, in `lab/sim`, which has no commit time | It is in the latest ranking after 1 s. Its 111 revisions take 71 s. |

Far hubs commit about one revision a second, and an absence needs one for every two or three epochs. So three days should take five to eight minutes in a small fleet. That was not run with whole nodes, nor in a region, where each revision also computes for longer.

Reading the code showed one transfer that no pacing covered. A new hub asks for a checkpoint of the calls' index, which has 650 bytes for each message where the journal has 190. It took every second turn from the volumes, and did not pause for rankings. It now pauses, and is not sought over a thin line.
