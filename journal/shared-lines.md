# Lines that many links share

## The problem

Each link paced itself, as if it were alone. Behind a shared line a burst made a queue, the queue outlasted the timeouts, and every link then repeated its
message up to ten times. In the state case, in virtual time (seed 101, five epochs), 55 MB were dropped in shared queues, and the first ranking lacked 999 of 1,000 cloudlets.

Three things were wrong, and needed three answers: a sender took a queue for a loss, nothing knew a line's rate, and nothing kept a terminal's budget.

## Finding a line's rate

`go test ./internal/link -run SharedLineIs -compare -v -count 3`: real connections in virtual time, on six lines. Four are a hub's (40 links on 51 kbps, 100 on 256) and two a terminal's (20 on 128), with queues of 0.1 to 8 s.
Each run has eight exchanges of 1,200 bytes down and 300 up, and for three of them the line has an eighth of its rate. Time and bytes are multiples of the least that an exchange needs: the mean of 18 runs, and the worst run.
A run fails if a connection is lost, or with over 3 times the time or 4.5 times the bytes. Runs that lost a connection are not in the means.

| Controller | Declared: time | Bytes | Failed | Undeclared: time | Bytes | Failed |
|---|---|---|---|---|---|---|
| None: the declared rate, and each link wary by itself | 1.51, 1.83 | 2.46, 3.38 | 3 | 2.04, 2.43 | 4.85, 11.8 | 6 |
| Halve when most links are in trouble, and add slowly (4e6dd4a3) | 2.27, 3.23 | 1.61, 1.73 | 3 | 2.06, 2.70 | 2.54, 3.71 | 0 |
| **Measure the rate while the queue grows** | 1.43, 1.62 | 1.54, 1.69 | 0 | 1.66, 2.42 | 2.26, 3.70 | 0 |

A second set of 36 runs of the last gave 1.40, 1.54, 1.66 and 2.30. Halving suits a flow that lasts. Here a burst is over in a few round trips, so it has halved too little by then, and has no time to grow back.
A line keeps its order, and that gives more. A packet that crosses promptly clears the line of blame for every earlier one. While the queue grows, the bytes between two packets and the time between their arrivals are the rate itself.

An acknowledgement now says when its packet arrived, in two bytes, so that a queue on the way up is not blamed on the way down. A piece's length and an empty list of later segments were dropped to pay for it.

## A link in a crowd

A link whose packets have waited 0.3 s in the last six minutes answers a timeout with a probe of 50 bytes, and resends only what the probe's answer shows to be lost. That costs a round trip after a real loss,
so a link that has met no queue keeps the old way. This is all that protects the way up, and a terminal that nobody declared.

Photos yield to delay, but twenty links that each have one packet in a terminal's queue hold the pushes for over a second. So on a shared line they also pause around the cut, by the clock. With photos from all 20 links of a
terminal that queues for 1 s, an exchange took 17 to 29 s at first. With a lower least rate it took 1.6 to 4.9 s in mid-epoch, and with the pause 1.6 to 1.7 s at the cut. In epochs of a minute, photos then get 58% of the line, not 91%.

## The budget

Cloudlets behind a terminal cannot confer, least of all while they call a hub that does not answer. So each gets a fixed part, and the existing accounts keep it through crashes and failovers.
Lending through the hub would let a busy cloudlet use a quiet one's part, but every loan would have to outlast the lender's crash and the leader's. It was not built: at the default budget and true epochs,
a twentieth of 128 kbps is over ten times what a cloudlet needs. With short epochs or tight budgets it would matter.

## Handing the catalog round

A change to the catalog is the same for all, and is most of what a mesh receives. Twenty cloudlets behind 128 kbps, in virtual time (`TestWhatIsCommonCrossesATerminalOnlyOnce`, then with two copies):

| Change | To each: the last has it after; bytes across the terminal | Handed round |
|---|---|---|
| 2,000 bytes | 3.2 s; 54 KB | 0.8 s; 17 KB |
| 8,000 bytes | 11.7 s; 183 KB | 1.7 to 2.1 s; 30 KB |

The sketch had a gateway and a signature. A gateway must be chosen, and replaced when it dies. Here the first two cloudlets that are sent a change get it whole, and the others ask neighbours at random, so the hub knows no topology.
The hash comes in each cloudlet's own sealed message, so nothing needs signing. It also serves as the key, so the mesh cannot read the catalog. The simulator and the generated workloads have no neighbours, so their figures leave this out.

A gazetteer goes the same way, if its parcels are equal. So on a link that hands round, they end at multiples of 8,000 bytes and no longer follow the link's own window. The cloudlets then move as a pack:
whoever is ahead gets a parcel whole and is slowed by it. Twelve real cloudlets behind 1 Mbit/s took 5,000 places in 418 KB, against 1,171 KB without neighbours (one run each, rankings included).
The least would be about 200 KB. Its epochs were 20 s, and around each cut parcels are small and go to each cloudlet.

### One copy

The second copy covered for a dead cloudlet. It hid a worse fault: a cloudlet asked the hub once the copies *should* have crossed, by the terminal's declared rate. In rain, or behind the hub's own queue, all eighteen would then get their own.
Now the hub follows the one link that carries a part. It ignores requests while that link works, and makes the first asker the carrier if it has failed. 8,000 bytes now take 21 KB, not 30, with the other cloudlets' own messages.
60,000 bytes cross a terminal at a fifth of its declared rate in 72 to 74 KB. A dead carrier costs about 2 s.

Hundreds of runs of that slow terminal found three faults. One timeout behind a deep queue was taken for a failure. Requests that were resent together looked like two misses, and each drew a copy.
And a cloudlet moved to a neighbour behind the same terminal, which only replaced its connection.

Twelve real cloudlets at a light load then showed almost no gain from neighbours. There the catalog travels in the notes of past rankings, which were not looked at for a common part.
Now 59 KB crossed the terminal in the first half minute, against 84 without neighbours (one run each, handshakes included).

## Falls in error

A trace of the rate, second by second, showed that much of a late ranking was a line standing idle. 400 cloudlets behind an undeclared 512 kbit/s, first ranking, seed 955, the worst of six. The changes add up.

| Change | Complete after |
|---|---|
| With [a lead for an undeclared line](catalog-down.md#an-undeclared-line) | 21.6 s |
| A fall below half takes five samples. The lower of two had cut 60 KB/s to 9 | 16.2 s |
| An answered probe is no loss | 15.1 s |
| A loss counts by the place of the lost packet, so one from before the last fall causes no other. Tried first and alone, this gained nothing | 13.0 s |

Those runs had a quarter of the daily load. At the whole load (2a105fab, seeds 3601, 3611 and 3612), the first ranking was complete after 11.6, 13.8 and 2.9 s, and the nine later ones within 3.0 s.

A declared line was halved too, 2.6 s after each burst to 1,000 cloudlets. The usual 4% of losses are all heard of together, a timeout after the rest, and forty in a row looked like most packets. Each five arrivals now excuse one loss.
In the comparison of controllers above (24 runs each), a declared line went from 1.48 times the least time and 1.70 times the bytes to 1.28 and 1.45, and an undeclared one from 1.72 and 2.76 to 1.64 and 2.74.
That includes a fix of the queue's order, made at the same time.

*Tried and reverted* (d06cfbe1): doubling the rate as soon as a fall is disproved. Ten seconds after a stall, an exchange took 4.5 to 8.3 s, against 7.7 to 12.7 before all these changes. But 6 runs of 48 swamped an undeclared line, against 1.

## What went wrong

- **Acknowledgements bypassed the queue.** They are small, but 40 links that probe can draw more answers than 6 kbps carries, and connections were lost. They now wait too, ahead of all else. Ten seconds ahead was not enough.
- **The least rate was 40 bytes a second for each link,** which was twice the line in the rain.
- **A swamped mesh slowed the hub's line,** and the other cloudlets took 5 to 8 s. A declared terminal now counts as one link there, and loss needs as many links as delay does.
- **A full queue drops large packets and lets small ones in,** which looked like a small MTU.
- **Waiting for most links to be in trouble took 30 s behind a deep queue,** since only those that have had their turn can be. Slowing down while nothing is heard made it worse at first: only acknowledgements went, and those draw none.
- A fleet that connects together went on reading the clock together, every five minutes.

## A rate that never came back

The first version could stop all rankings for good. With 400 real cloudlets on an overloaded machine, a stall at the cut looked like a congested line, and the rate fell to its floor of 4 KB a second. The acknowledgements of calls
then filled that, since they went before all else. The hub sent nothing that is acknowledged, so no sample could raise the rate, and there was no ranking for 15 minutes. No test had had steady traffic beside the exchanges.

Acknowledgements now take at most half of a busy line. A line that stays busy at one rate is given twice that. A first spell of falls goes no lower than a sixteenth of what the line has proved, and is forgotten 30 s after it ends.
In `TestAHubRegainsItsRateAfterAStall`, nine tenths of an exchange take:

| After the stall | Before | With the half, the doubling and the forgetting | And the sixteenth |
|---|---|---|---|
| 10 s, with calls; without | never; 21 s | 11 to 15 s | 4.5 to 9 s |
| 70 s, with calls; without | never; 57 s | 1.1 to 1.5 s | 1.4 to 1.6 s |

## A failover in the rain

Ten cloudlets behind a terminal that had slowed to 24 kbps each sent a new leader 4 KB, which takes 13 s (`TestAMeshInTheRainFollowsANewLeaderOnce`, four runs each). The changes add up.

| Change | The last sample came after |
|---|---|
| None | 69 to 89 s |
| A searching cloudlet still reads its last eight ports, since replies go to the port of a long-queued packet | 63 s, or not within 120 |
| One behind a declared terminal never resends blindly | 48 to 57 s |
| A mesh's hellos take a 32nd of its terminal | 44 to 56 s |
| The leader ignores a forwarded hello from a cloudlet that it hears | 44 to 52 s |
| No spare pieces behind a queue of over 3 s | 40 s, in one run |
| A new leader waits for a mesh's first word longer than 12 s | 18 to 32 s, in 60 runs |
| Tried and dropped: a first window of two packets | Up to 41 s, in 30 runs |

Remembering such a queue for six minutes was a mistake: at later cuts each lost push then cost 5 to 10 s. It now counts for 10 s.

## The state case and the rivals

In virtual time, with 1,000 cloudlets, seed 101, no districts ranked, and every ranking checked. These are too few epochs for a p99.

| | Before | After |
|---|---|---|
| Peak, five epochs from a cold start, without the slow links | Median 7.3 s, worst 48; 55 MB dropped | 46, 15, 5.0, 1.4 and 4.9 s; 25 KB dropped |
| The same, with the lead that now grows with the fleet: 22 s, not 10 | | 33, 1.57, 1.39, 1.36 and 1.42 s; none dropped |
| Night, twelve epochs | Median 0.97 s, worst 3.0; 89 MB dropped | 0.97 s, 3.2; none dropped |

The hub's line is the limit. Each change of the catalog takes 5 to 7 s of it, and with the old lead `Learn` ended under 7 s before the cut. The median now meets its goal of 1.5 s. The worst misses 4 s: the first catalog is 8.5 KB for each cloudlet, or 35 s of that line.
None of the later epochs needed a second count, which would cost 4 s for each KB of change.

`crest-bench compare` on a fifth of the state case (200 cloudlets, a hub's line of 400 kbit/s out, 300,000 reports an hour; two measured epochs, replayed 60 times). The rivals get their catalog for free, and crest's queue.

| | Median, s | Worst | IP bytes of a cloudlet and epoch |
|---|---|---|---|
| crest | 1.25 | 5.1 | 4,301 |
| Textbook TPUT | 7.4 | 11.8 | 3,751 |
| All counts at the cut | 1.8 | 8.5 | 1,948 |
| All counts, mostly ahead | 0.98 | 1.3 | 1,712 |
| The text | 0.99 | 1.4 | 5,637 |

Two rivals beat crest here, since they send nothing down the thin line.

On private links nothing changed: 100 cloudlets and twelve epochs had a median of 0.36 s and a worst of 0.38, before and after, on 3,037 and 3,058 bytes.

## What is left

A second count is bound by its bytes. With 20 of 40 cloudlets behind 128 kbps and a third of the events new in each epoch, it adds 170 to 340 entries, or 1.5 to 2.3 KB for each cloudlet. In virtual time (three seeds of seven epochs) most rankings
took under 1.4 s, and the worst 4.9 to 8.9 s. Undeclared, the worst took 4.4 to 18 s: the terminal's queue overflows, and going on without one straggler changes the catalog for all again. Waiting 2.5 s longer in silence changed nothing.
On real processes that undeclared mesh had a worst epoch of 3.7 s in one run and 4.7 s in another, and under 1 s without a second count; before the last changes, 12.8 and 13.2 s.
Compressing a change against the entries that it removes saved only 11%, and was left out. [That second count](second-count.md) and [the catalog's bytes](catalog-down.md) were taken up later.

The very first burst into an undeclared line is still sent at once. With a short queue up to 14 times its bytes were offered before the rate was known, and it took about twice its time. After rain, the first exchange takes two to four times as long as it need.
