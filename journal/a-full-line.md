# Why a region's hub choked on its own line

## The problem

With 1,000 cloudlets and hubs 600 ms apart, [first rankings lacked healthy cloudlets](region-on-real-processes.md), and a failover took 12 to over 40 s. With 200 cloudlets on the same lines, nothing was wrong.

The guess was that the hubs' 19 MB an epoch filled the line. It was wrong: that is a tenth of what the three lines carry, and in the worst seconds the leader's line stood **idle**.

## How it was found

A copy of the source printed a line for each packet, each write between hubs, each drop, and each change of a line's estimated rate. That does not change a run in virtual time. This is the leader, in the second after a ranking had queued 3 KB for every cloudlet:

| Time, s | What happened |
|---|---|
| 302.0 | An entry stands in the line's queue for 0.28 s, and a heartbeat behind it. |
| 302.8 | The lease lapses. It runs 1 s from a heartbeat's sending, which leaves 150 ms of slack at this distance. |
| 302.8 | A leader without a lease dropped its packets. A dropped packet took no room on the line, so **the whole fleet's queue was dropped at once**. |
| 304 to 318 | The links time out together. That looks like a line in heavy rain, and its rate is halved five times, from 237 to 15 KB/s. |
| 320 to 360 | Acknowledgements wait for seconds. The fleet searches for another leader, with 4.5 MB of hellos, and the followers forward 2.5 MB of those. |

A longer entry, such as `Learn`'s, kept the heartbeats late for over a second, and the leader stood down with no fault at all. Every link then began again, and the welcomes did the same to the next leader. With 200 cloudlets no entry is long enough to use up the slack.

Two more causes lay outside the links. The gallery sent the whole catalog to each quiet cloudlet whose results were late, and those results were 3 KB for every cloudlet at once.

## What changed

| Change | Why |
|---|---|
| Without a lease, the links wait in their queue | A lapse now costs its own length. In `TestALeaderWhoseLeaseLapsesLosesOnlyThatTime`, 300 ms had turned 12 s into 25. |
| Streams to far hubs leave in pieces, at 90% of the line's rate. A heartbeat, a vote or a poll goes between them | An entry of 150 KB leaves a queue of 20 ms. |
| A leader stands down only when no answer has come for a timeout, however long each took | The lease alone keeps two leaders apart. Standing down only has to happen in the end. |
| Replies to hellos wait their turn | They could fill the line for a second. |
| Calls and photos that are overdue get an eighth of the line while a ranking waits | They had gone first, so an old backlog held up the newest ranking. |
| A successor is replaced only after 10 s | One late poll had told the whole fleet, and sent all briefings again. |

`crest-bench run --virtual --epoch 5m`, on the region of the earlier entry. Each cell has the first ranking's delay, and how many healthy cloudlets it lacked.

| | Epoch 1 | Epoch 2 | The leader's site is lost |
|---|---|---|---|
| 1,000 cloudlets, before | 6.75 s (0) | 8.66 s (34) | 20.3 s (113) |
| The same, with the trace: another course | 2.44 s (2) | 3.37 s (8) | 12.3 s (56) |
| With these six changes alone | 2.85 s (0) | 2.75 s (0) | 4.15 s (0) |
| 250 cloudlets on 600 kbit/s, before | 6.80 s (0) | 5.95 s (89) | 16.5 s (107) |
| With these six changes alone | 3.42 s (0) | 2.90 s (0) | 6.47 s (0) |

They were made together, so only the tests show what each gains alone.

## What came next

| Found | Change | Gain |
|---|---|---|
| Each hub took the others' wall clocks as they arrived, so the fleet cut one way late | A reading that fits the hub's own clock within a round trip is taken to agree | 0.3 s in every ranking |
| A thousand acknowledgements take 0.23 s, and a cloudlet's timeout allowed 0.07 | The hub tells the fleet that time. Timeouts and searches allow for it, and spare pieces wait for it | 595 bytes for an answer became 456 |
| On 400 kbit/s, an entry got less than the 100 KB/s that Raft's deadline assumed, and was sent again for ever | The deadline allows for a sixteenth of the line | No ranking after the first, and then 2.75, 5.5 (site lost) and 2.85 s |
| After a fall of the line's rate, a stream at the declared rate left the links nothing | The links wait for a stream by the declared rate | Part of the last row |
| 2,000 cloudlets sent a new leader 4 MB in 1.5 s, of which 0.9 MB overflowed its line | Those whose copies it has send no spare pieces, and are called with a gap. They knock for three rounds before they send hellos | In a model at a tenth of the size, the queue fell from over 1 s to 0.1 s |
| A hub that had returned got standby sessions with a fifth of the fleet. Its welcomes took over a second to reach the leader, which dropped them as stale | A follower's own welcomes are never stale, and each goes once | The second and third failovers in a row fell from 8.6 and 10.0 s to 3.8 |
| A slow link's copy of over 400 bytes waited for a timeout, and came 1.3 s after the election | It leaves at once where an answer may take 1.2 s | Not measured alone. It was the one healthy cloudlet that a failover of 2,000 lacked |
| With no `hub_line`, nothing is paced, and an entry still deposed the leader | Hubs that are 300 ms apart then take a timeout of about 2 s | 250 cloudlets on 500 kbit/s: a failover of 10.0 s that lacked 11 became 6.5 s that lacked none. The next took 8.7 s, and lacked one |

The third row was made worse by the pacing, which turned a kernel's patient buffer into a write with a deadline. Only a line shrunk further than the fleet showed it.

## Results

Every ranking was checked. In virtual time, computing is free.

| Run | Steady, s | The leader's site is lost at the cut, s |
|---|---|---|
| 250 cloudlets on 500 kbit/s, virtual, 20 failovers in a row | | Median 4.6, worst 5.05 |
| 1,000 cloudlets, virtual, 10 in a row | | 3.8 to 4.1 in the first six, and **7.2 to 8.5** in the last four |
| 2,000 cloudlets, virtual, one run, before the last three rows above | 2.7 and 3.3 | 5.6. The first ranking came at 4.95, and lacked one slow link |
| 1,000 cloudlets, real processes, epochs of 60 s, three runs | 3.25 to 3.41 | **9.1 to 11.0** |

But for that one link, no first ranking lacked a healthy cloudlet. The goals of 2 s and 5 s are missed.
From the seventh epoch, when the window is full, the new leader waits for links although copies were sent. In three of those four failovers, seven or eight cloudlets were not quiet, and in the last the leader sent a few 5 to 15 KB. [That was traced later](who-a-new-leader-waits-for.md).
On real processes, the new leader took 0.7 to 3 s to have the pushes, and then needed pulls and samples.

Five hubs showed one more cause. A later candidate could win the pre-votes of two other followers, and had no copies. A follower now turns it down while an earlier one is bidding. One such failover fell from 29.7 s to 7.6, in a run whose course had changed.

The daily case, at e4060a76 and at about 76cace00, ran alternately as in the earlier entry. Its rise in bytes was not the standby's. An empty first epoch had made 335 of 400 cloudlets quiet, and they had to stay so for three epochs.

| | Before | After |
|---|---|---|
| The leader is killed, s | 4.9, 2.2, 4.2 | 1.8, 1.9, 1.7 |
| KB up; down | 7.5 to 7.9; 2.4, 2.9 and 7.1 | 7.6 to 8.0; 4.0 to 4.7 |
| The leader's CPU in its lesser epoch, s | 9.5 to 10.3 | 8.6 to 9.5 |
| The hub's memory, MB | 576 | 693 to 736 |

An idle leader of ten cloudlets fell from 4.1 and 4.4 CPU-s an epoch to 3.8 and 3.1, and a follower from about 2.7 to 1.6. The goal of 1.5 is missed. Half of what is left is the kernel's cost of waking, mostly for heartbeats and polls.

## What did not work

- **Letting every short write skip the pacer.** A stream of short writes then skips it too. Each connection now has a small allowance.
- **Deadlines that follow a write's progress.** A kernel takes megabytes at once, so progress says nothing of the line. This was dropped before any run.
- **Calling the fleet by timers,** 1.1 ms apart. The calls then waited in the hub's queue, and left in one burst. The gap is now made by the queue itself. With twice that gap, the last cloudlet was not called within 5 s.
- **Pacing an undeclared line by its heartbeats' delay** was not built. The first entry would fill the line before any answer came, and a wide line would start slowly.

## What is left

TCP's slow start holds back what the pacer has let through, and then sends it faster than the line. A long stream on one connection, such as the briefings, so still makes a queue of up to 0.4 s. The links wait it out.

The commit is now the larger part of a ranking: a round trip, and the entry's bytes at 225 KB/s.
