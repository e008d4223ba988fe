# One way to a reader

## The problem

The region's limit counted a round trip for the commit. The leader showed a ranking 0.6 s after sending it, and a follower heard of the commit 0.3 s later still. Yet among three hubs, the ranking is on two disks as soon as one follower has stored it.

## The design

While a ranking is due, the leader sends far followers its new entries with a commit index that already covers them. Raft heeds that index only after it has stored the request's entries, so neither the library nor the follower changed.

It is Raft's own rule for a commit, applied one way sooner:

- The leader stores an entry, and tells its witness, before it sends it.
- A follower accepts it only if it has not yet voted in a later term.
- So two of three voters held an entry of the current term, and every later leader has it.

`commitsOnArrival` refuses if there are over three voters, if either hub has no vote, if the last entry is of an earlier term, or if the request changes the members. Five hubs wait for the round trip as before.

## What else had to change

Freshness rested on the leader's being first. A hub says 404 only once it has all that the leader had applied when it was asked, and a follower's request for an event's reports goes to the leader. A reader could now have seen a ranking at a follower, and be told at the leader that there is none.

So the leader counts an entry as shown from when it leaves with that index. It is not fresh beyond that moment until it has applied the entry, and it tells the followers to wait for the entry too. A request that a follower passes on for a reader waits for it as well.

That ages every hub's freshness by up to the commit's time. Learn's entry takes seconds, and a hub that is 3 s behind refuses decisions. So this is done only while a ranking is due, and not for revisions or calls at other times.

## Results

In [the runs with real TCP and loss](a-lost-packet-between-hubs.md), for an entry of 35 KB, in milliseconds. Each variant ran twice.

| | The first hub has it: median | Worst | Every hub: median | p90 | Worst |
|---|---|---|---|---|---|
| Before | 769; 771 | 967; 903 | 1,100; 1,102 | 1,180; 1,159 | 1,433; 1,234 |
| **Committed on arrival** | 471; 473 | 671; 670 | 773; 775 | 834; 847 | 1,355; 1,398 |

At full size the first reader is now at the leader's successor. In the first two epochs it read 0.6 s after the ranking was computed, where the leader's own commit took 0.79 to 0.88 s.

In the fourth and fifth epochs it read 0.85 and 1.04 s after, which was no sooner than the leader. **A follower's own work had eaten the gain.** Its first read began by decoding the snapshot's catalog and building its scheme, for 0.3 to 0.7 CPU-s.

So a follower now builds the scheme from the draft, takes the snapshot's catalog from the state, and sorts the photos while it stores the step. It also compresses the heads while it decodes them. The gain of these was not timed alone.

**The region's limit is now 1.3 s for the first reader,** and 1.6 s for a reader at any hub.

## Not chosen

| Option | Why not |
|---|---|
| The follower raises the index itself | The leader would not know what may have been shown, and the follower's list of members may be older than the leader's. |
| Show a ranking before it is committed | A reader could see IDs that a later leader gives to other events. |
| Send both followers' copies at once | The first would have it 0.15 s later, and the last no sooner than the leader does now. |

## What was checked

Two unit tests hold the rule and the freshness. Twelve seeds of the whole-system simulator ran with three far hubs and districts, under all its faults, with no violation. No test on real processes reads a ranking at a follower and then asks the leader within that 0.3 s.
