# A quicker election

## The problem, and the limit

With hubs 600 ms apart, a new leader began 3.0 s after the cut at which the last one was lost. The goal for the whole ranking is 5 s, and at full size it took 6 to 12.5.

| Part | Took, s | The least |
|---|---|---|
| The last heartbeat's way, and the timeout | 1.05 to 1.3 | The same. The lease rests on that timeout, and at 0.7 s a busy machine deposed its leader. |
| The pre-vote | 0.6 | 0: it binds nobody, so it can run within the timeout |
| The vote | 0.6 | 0.6 |
| The term's first entry | 0.6 | 0, if the ranking went with it |
| Computing | 1.2 to 2.1 | 0, [during the election](an-understudy.md) |
| The commit | 0.8 to 1.1 | 0.6 |

So the limit is 2.3 to 2.5 s with this timeout. A lost packet in any of the three exchanges cost another round trip or more, since nothing follows it on its connection.

## What changed

All runs are `crest-bench run --virtual --hubs 3 --photo-share 0`, where computing takes no time.

| Change | Gain alone |
|---|---|
| **Soundings.** While a ranking is due, the successor asks for its pre-vote a round trip before its timeout. The voter holds the request until it too has heard nothing, for the timeout less one way. | A region of 60 cloudlets, with 1% loss between hubs and eleven failovers: the lead began after 2.36 s in ten and 2.56 s in one. Before, it was 2.96 s in most, and up to 3.6. The median ranking fell from 3.90 to 3.20 s. The worst rose from 4.5 to 6.3 s, in one commit of 3.9 s, most likely for lost packets. |
| A voter holds a request that is a little early, and gives up on its leader when it is asked. Before, it said no until its own turn, 150 ms later. | A daily fleet of 24, with near hubs and eight failovers: the median ranking fell from 1.06 to 0.93 s. The worst stayed at 1.2 s. |
| Pre-votes, votes and the first entry go on two connections at once. | Not measured alone. By arithmetic, 6% of elections lost a packet, and now 0.1% lose both of a pair. |
| A voter that has backed a candidate does not go back to a leader that wakes, and a candidate repeats a refused request. | See the pauses below. |

With the changes to the commit that landed meanwhile, that region's failovers took 2.85 s, and 3.05 s at worst.

No safety rests on any of this. Raft still stands and votes only after its own timeout, and the gate's checks for lost disks come before a sounding as before any pre-vote.
One shortcut was turned down: marking a vote as a transfer, so that Raft grants it at once. A heartbeat could slip in between the gate's check and Raft's, and the vote would then end a lease.

## Needless elections

Loss alone caused none, before or after: 30 minutes each at 1%, 5% and 15% each way, with a cut every 20 s.

A sounding gives up 0.6 s of patience, which is why hubs make one only while a ranking is due: about 1% of the time. The leader was paused 10 ms after the cut, six times for each length.

| Pause, s | Before: elections; median and worst delay, s | Soundings alone | With the voter's pledge |
|---|---|---|---|
| 0.7 | 0; 1.4, 1.4 | 0; 1.4, 1.4 | |
| 0.8 | | | 1; 1.5, 4.3 |
| 0.9 | 3; 1.6, **11.9** | 2; 1.6, 4.4 | 4; 3.5, 4.4 |
| 1.1 | 3; 1.8, **8.8** | 6; 3.5, **7.6** | 6; 3.3, 3.5 |
| 1.3 | 3; 2.0, 5.6 | 6; 3.5, 5.1 | 6; 3.5, 3.5 |
| 1.6 | 6; 4.1, 5.7 | 6; 3.5, 3.5 | 6; 3.5, 3.5 |

The guess was that the old election sat out any pause of up to 1.35 s. It did so only half of the time: Raft's leader stands down by itself if it wakes and finds its answers a second old.
And those were [the worst failovers of all](bugs/bug-leader-wakes-during-election.md). So a pause of 0.9 to 1.3 s at the cut now costs 1.5 s more when it would have been sat out, and up to 7 s less when it would not.

Away from the cut, pauses of 1.1, 1.3 and 1.6 s brought 2, 2 and 5 elections of six before, and 1, 3 and 5 with soundings. A line that holds packets, while the process runs on, was not measured.

## Not built

| Option | Worth | Why not |
|---|---|---|
| Send the ranking with the term's first entry | 0.6 s | The hub would act on a ledger before it knows what the last leader committed, and before its checks for a lost disk. Raft's first request is also outside the pipeline, on one cold connection. |
| Take a closed connection for a death | up to 1 s, after a kill | A relay closes connections too, and the lease would still run. |
| A shorter timeout at the cut | 0.25 s | The lease would lapse between two answers. |
