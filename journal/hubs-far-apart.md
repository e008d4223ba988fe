# Hubs that are far apart

## The problem

With 600 ms between three hubs, a ranking came 8 to 12 s after the leader's death. The floor is about 5 s: a timeout of 1 s, a round trip each for the pre-vote, the vote and the first entry, 1.2 s to ask
the cloudlets at a small load, and one and a half round trips for the commit.

## What each change gained

Real processes with eight cloudlets, epochs of 10 s, and the leader killed 0.3 s before the cut, four times. The machine was loaded.

| Change, each added to the last | Seconds to a ranking | What the logs showed before it |
|---|---|---|
| Connections kept ready, no second confirmation of the lead, and extra heartbeats | 7.9, 11.4, 7.9, 7.8 | Nothing: these came from reading the code, and were not measured apart. |
| Of two hubs that stand at once, the later in turn gives way | 6.1, 6.3, 6.0, 6.2 | Every failover took two terms or more. Followers stand 150 ms apart, so both had won their pre-votes before either heard of the other. |
| The first request of a term waits for its first entry | 5.8, 5.6, 5.5, 5.7 | Raft's first request was empty, and the entry waited a round trip behind it. |

The extra heartbeats are for the lease. It runs for 1 s from the sending of a request, and Raft has one heartbeat under way at a time. At 600 ms it could lapse between two answers, and a leader without a lease sends nothing to its cloudlets.

## The slow failovers

One failover had taken 7.4 s. Sixteen more took 5.4 to 6.2, so the logs of all three hubs were laid side by side for each. They showed three causes.

| Cause | How it showed | Change |
|---|---|---|
| Raft keeps idle connections, and asks for a pre-vote once. One that dates from before the other follower's restart loses the request. | An `EOF` from a hub that was up. With a follower restarted on purpose: 8.9, 5.5, 8.8 and 5.6 s. | The request goes through the closed connections: 5.5, 5.5, 5.6 and 5.6 s. |
| The first hub in turn asks again for 450 ms if the second still follows the leader. But a far hub's first answer comes later than that. Both then lost, and split the next vote. | 6.4, 12.7 and 12.8 s among twelve, once [empty requests were held back](an-idle-hub.md). Those had kept the followers' last contacts close together. | The time is judged by when the request left. |
| A term's first request waited 20 ms for its entry, which a busy disk exceeds. | 1.2 s from the vote to the lead, in place of 0.6. | It waits for the entry itself. |

Of 28 failovers after that, 25 took 5.0 to 5.7 s. The others took 7.0, 9.8 and 10.0 s, while 1,400 other nodes shared the cores and the disk.
The first cause holds for near hubs too. The change that uncovered the second had passed every test, since none has far hubs.

## What is left

An entry waited for one that was under way, until [Raft's pipeline](standby.md#what-else-stood-between-the-election-and-the-ranking) got the checks for a hung disk and a resigned leader.
Hubs take each other's clocks as they arrive, so the fleet's clock runs behind by about one way.

## Over a second apart

Beyond a round trip of about 700 ms the lease lapsed, and at 1 s no leader lasted. The guess was that the timeout must change at all hubs at once. It need not: a lease rests only on each follower's own timeout.

| Option | Outcome |
|---|---|
| A timeout of 2 s everywhere | Tried earlier. Every failover took 2.1 s in place of 1.1. |
| A setting | Not built. Nobody knows the distance until the storm has moved a hub. |
| Restart Raft when the distance changes | Not built. A slow minute would cost an election. |
| Each hub follows the distance that it measures, and promises its timeout for 10 s in each poll | Chosen. Up to 700 ms nothing changes. Beyond, the timeout is two round trips, and at most 3 s. |

The distance is the shortest of eight polls, so load does not count. A file outlasts a restart while a promise may hold.
Raft's own limit on a silent majority cannot be changed while it runs. So the gate tells Raft that a slow heartbeat has succeeded while that hub has answered within the true timeout. The lease counts only true answers.
With three real nodes 1.2 s apart, the first leader came after 9 s, kept its term for a minute, and a successor led 7 s after it stopped. With the threshold out of reach, no ranking was committed in a minute. The old test of two bare Rafts could not see the gate, and was replaced by this one.
Past about 1.4 s a follower counts as stale between two polls.
