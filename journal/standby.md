# A successor that is ready

## The problem

When the leader died at the cut, a hub was elected after 1.0 s, or after 3.0 s with hubs 600 ms apart. The ranking came far later. `crest-bench run --virtual --fail-leader vanish` at 949b34ed, in true epochs, six failovers each:

| Case | Median / worst, s | Goal |
|---|---|---|
| Daily, 100 cloudlets | 2.00 / 2.00 | 1.6 |
| State, 100 cloudlets | 4.4 / 7.6 | 3 |
| Region, 60 cloudlets, far hubs | 8.9 / 9.6 | 5 |

The new leader had to welcome every cloudlet, hear its Hello, and get its push again without the draft. That is a round trip at least, and 1.8 s on a slow link. [An earlier model](link-handshake.md#a-new-leader) had found that open sessions gain nothing, but it had no hub's line.

## Five designs

`go test ./internal/link -run CompareStandbys -compare -v`, in virtual time: 2,000 real links with 2% loss, a twentieth of them slow, behind a hub's line of 10 Mbit/s in and 2 out. The election takes 2.98 s.
Pushes are 140 bytes, or 1,500 without their draft. The time is from the cut to the last push, in three failovers. The commit comes on top.

| Design | Last push: median / worst, s | Bytes of a link in a steady epoch | In a failover |
|---|---|---|---|
| Held handshakes, and resumed pushes, as before | 13.3 / 13.6 | 2,200 | 24,100 |
| Standby sessions alone (five failovers) | 12.3 / 13.4 | 1,850 | 23,600 |
| State from hub to hub | 8.1 / 8.1 | 1,850 | 7,100 |
| Links on every hub | 5.1 / 5.2 | 1,700 | 5,800 |
| **Sessions and copies** | **2.98 / 2.98** | 2,500 | 8,100 |

The third and fourth rows are models, and were not built whole. Both were given the standby sessions, and the hubs' own traffic, for nothing.
The rows are not quite like for like. The first four are from when the model gave all hubs one line, so what was sent to the dead leader slowed them, and they were not run again. On that line, the last design lacked a copy in most failovers, and would have fallen back on resumed pushes. That led to spreading the copies over 250 ms, since 400 KB at one moment would overflow a successor's own line too.

- **State from hub to hub** hands over all that a push builds on, so the cloudlet only repeats it. But the new leader must still call 2,000 cloudlets over 2 Mbit/s, and wait for the slowest.
- **Links on every hub** moves only the dead hub's third of the fleet, and its slow links still set the time. It also adds 0.3 s to every ranking for the other two thirds, and three hubs would send on one budget.
- **Sessions and copies** is the only one in which nothing has to cross the new leader's line before it can rank. It costs 300 bytes an epoch more than the old design, with pushes of this size.

## How it keeps one budget

A follower never sends on a link. Its welcome goes through the leader, and the cloudlet's datagrams to it get no answer. So the argument of [link-budget.md](link-budget.md) is unchanged, for any number of leaders.
The first idea was a second reliable session, over which the cloudlet would repeat everything. That needs acknowledgements, and so a share of each budget for each follower. It would also have doubled the drafts and votes on the cloudlet's link.
Now only the last message is copied. What it builds on goes from hub to hub, before the cut, as *briefings*.

| Choice | Why |
|---|---|
| Sessions with all followers, and copies to one | With a session to the successor alone, a cloudlet with nothing to send would not notice if the third hub won. A check after each cut would have cost as much as the third hub's two knocks. |
| Two copies unasked, and two more after a timeout | Copies only after a timeout cost nothing, but miss a leader that dies after its acknowledgement. With two copies in all, one of 400 links lacks its copy in one failover of seven. |
| A copy names its link, its question and how many drafts came before | An answer is written against its draft. With another draft it would decode to wrong sums, and nothing would show it. |
| A copy is only a shortcut | If anything is missing, the cloudlet resumes its push [as before](resumed-push.md). `lab/sim` drops briefings and copies at random, and holds every ranking to the centralized one. |

Keys that the leader derives and hands over would have spared the handshake. A removed hub could then have read its successor's links, so the Noise handshake stayed.

## What else stood between the election and the ranking

| Cause | Change | Gain |
|---|---|---|
| An entry waited a round trip behind any that was under way | Raft's pipeline, with the gate's checks around it | A region's commit of 60 cloudlets fell from 1.9 to 2.5 s to 0.9 to 1.3 s. Smaller entries landed in between. |
| TCP sends 14 KB in its first round trip after a silence, so 17 KB took 1.28 s | Entries go to a far hub over a bundle of 12 connections | 0.70 s, where the floor is 0.63 |
| Both followers' copies of an entry shared the line | The successor's goes first, which also makes it the likeliest to win | By arithmetic, 0.66 s for 165 KB |
| The links, and a hub that was catching up, filled the line | The links make room for Raft's bytes. Catching up gets half of the line, and none around a cut | Not measured alone |
| Hellos were handled by the goroutines that read the pushes | They wait in a queue of 1,024, for half of the cores | Not measured alone |

The wrong guess was that the commit's second round trip was Raft's. It was the emulator's slow start, which a real line has too.

Not built: the successor could ask for its pre-vote 0.3 s before its timeout ends, and could rank while its first entry commits, which is 0.6 s. Both touch the argument for the lease.

## Results

The same command, with every ranking checked. Computing takes no time in virtual time, and these fleets are a small part of their cases. Full sizes and real processes were not measured.

| Case | Failovers | Median / worst, s | Goal |
|---|---|---|---|
| Daily, 100 cloudlets, `--fail-at 1ms` | 20 | 1.30 / 1.55 | 1.6 |
| State, 100 cloudlets | 6 | 2.35 / 2.61 | 3 |
| Region, 60 cloudlets, far hubs | 20 | 3.70 / 4.35 | 5 |

Other work landed between the two tables, such as smaller entries and the votes of quiet cloudlets, and has its share in the gain.

## An idle link

An idle link of three hubs took about 1,480 bytes an epoch by [the earlier table](an-idle-hub.md), and now takes 1,230 by `TestAnIdleLinkOfThreeHubsCostsLittle`. Copies add at least 200. Four signed visits became four knocks of 54 bytes, and a lost packet now draws knocks before it draws hellos.
Keep-alives stay 25 s apart. Linux forgets a mapping that has seen no reply after 30 s, and a hub must be able to pull at any time. Probing each NAT's true timeout could save up to 500 bytes, at the risk of a silent link, and was not built.

Lanes still have packets of their own. Since calls are gathered, two lanes are seldom due together. A hub's acknowledgement of a call now waits 400 ms for its reply.

## An idle hub

Three hubs and ten cloudlets without reports, side by side on a busy machine, by the kernel's counters over 30 s.

| CPU-s in an epoch | Before | With aligned heartbeats and slower polls |
|---|---|---|
| Leader | 8.3 | 5.2 |
| Follower | 5.5 | 3.4 |

With 40 cloudlets, in runs one after the other, the leader went from 9.1 to 5.3. **The goal of 1.5 is missed.** Two more polls were slowed later, and not measured.

What is left is mostly the cost of waking: four heartbeats a second to each follower, each with a random timer of Raft's own, and ten looks a second by Pebble. Fewer heartbeats would let a busy machine depose its leader.
