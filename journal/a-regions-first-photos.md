# A region's first photos

## The problem

Each of the top 25 should show a photo 5 s after the cut. At the full size that took 6 to 12 s at the median, and 19 s at worst. [The floor](fetching-photos.md) of under 3 s assumes that a cloudlet lists its photos before the ranking. A quiet cloudlet cannot, since it learns its reports' events only afterwards.

## How it was measured

`crest-bench run --virtual --epoch 5m --warmup 0 --hubs 3 --hub-rtt 600ms --district-k 10 --photo-share 1`, on a quarter of the region: 500 cloudlets, 50,000 reports an hour, and a hub's line of 500 kbit/s. The full size took 9 minutes and 7.8 GB only to start.
A patch that was never committed logged each list, question and transfer, and the line's bytes by class. The client reads every district, so the gallery has 450 to 800 searches. Each figure is from one run, and no run had a violation.

**A quarter of the line misled twice.** The excerpts' pace, the least rate for copies between hubs and the size of one such copy are constants, so each took four times its share. The first runs blamed them, and were thrown away. The runs below quarter those too.
And with 75 districts Learn comes two minutes early, so that the forecast missed a new event in one epoch of four. The later runs have 104 districts, and the region's lead of 35 s.

## Where the time went

For an event without a photo, in seconds after the cut:

| | s | Why |
|---|---|---|
| The ranking | 2 | |
| Its holder's list | 3.5 to 6 | The fleet's labels fill the line for 3 s, and a shared terminal carries no photo's byte until 4 s |
| The request has left | 7 to 8 | It waits behind those labels, and behind 700 questions for the districts, which the lists would have answered |
| The preview is here | 10 to 20 | Hundreds of the districts' previews travel with it. Their commits, and their copies to the followers, leave the links a fifth of the line |
| A follower shows it | up to 40 and more | It copied the newest previews first, which were the districts' |

Most of the top 25 have their photo from earlier epochs. So the figure is set by about one entrant an epoch, and by all 25 in the first.

## What each change gained

Cells are the median and the worst of the epochs, for the slowest event. 40 s is the longest wait that was measured.

| Change | Districts, epochs | Before | After | Besides |
|---|---|---|---|---|
| Districts' rows wait for the board, and for lists that are on their way; a first form of the labels ahead | 75, 4 | 14.3; 35.5 | 11.6; 23.6 | Questions in a steady epoch's first 5 s fell from 1,600 to 1,900, to 200 to 300. In one epoch they did not, since no list came within a second, so rows now wait 4 s for the first |
| **Labels ahead:** after Learn, the holders of likely entrants get a guess at their reports' events | 104, 4 | 1.9; 40 | 1.8; 40 | Events without a photo at the leader's ranking: 29 before, 1 after. Those with none at a follower after 40 s: 13 and 1. Bytes rose 7% |
| A follower copies the board's previews first | 104, 3 | worst 40 | 5.9; 14.5 | |
| Rows wait up to 8 s while a first photo is on its way | 104, 3 | 5.9; 14.5 | 5.9; 12.5 | |
| Rows that are unlikely to enter fetch nothing from a guess | 104, 3 | 5.9; 12.5 | **1.55; 10.5** | Bytes fell from 7.9 to 7.2 KB a cloudlet and epoch. This build also has other changes to links and commits, and its rankings came 0.1 s sooner |

The medians of three and of four epochs cannot be compared. The first two epochs are the slow ones, since the followers are then minutes behind with the districts' previews.

**The labels ahead** first came from the count that a stand-in prepares for the push. That does not exist while the sample holds nearly every vote, as in the first two epochs and in a lull, which are just when entrants are many.
They now come from the votes that the stand-in holds, as a rehearsal's do. Those may be read by an older vocabulary, or lack a census. So a guess names no scheme, and can answer no question. It only has the cloudlet list photos, and the ledger judges each that arrives.

**The plan's CPU.** Each pass picked for every search: 6 CPU-s in an idle 190 s at the full size, and 18 with 33 revisions. A pass was followed by a rest of 0.2 s, which the board's searches shared. A row with nothing to fetch now sleeps until its event has news, or for 4 s. Taking in a ranking, and finding an event's transfers, are no longer quadratic. The gain in CPU was not measured at the full size.

## What stands in the way

- **An entrant that nobody foresaw takes 8 to 11 s** at the leader, and 10.5 to 12.5 at a follower. Its holder's labels wait among the fleet's, and the request waits behind them. Having the stand-ins take turns at half of the line, the board's holders first, should save about 2.5 s. It was not built: the pause of shared terminals, the transfer and a commit would still make 7 s.
- **The followers get every preview over the leader's line.** If every district is read, they are minutes behind after a start: about 150 of 800 rows had no photo there after 40 s. At the leader, which the client read before followers showed rankings first, at most 7 of about 1,000 had none.
