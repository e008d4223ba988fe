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

A change to the catalog is the same for all, and is most of what a mesh receives. Twenty cloudlets behind 128 kbps, in virtual time (`TestWhatIsCommonCrossesATerminalOnlyTwice`):

| Change | To each: the last has it after; bytes across the terminal | Handed round |
|---|---|---|
| 2,000 bytes | 3.2 s; 54 KB | 0.8 s; 17 KB |
| 8,000 bytes | 11.7 s; 183 KB | 1.7 to 2.1 s; 30 KB |

The sketch had a gateway and a signature. A gateway must be chosen, and replaced when it dies. Here the first two cloudlets that are sent a change get it whole, and the others ask neighbours at random, so the hub knows no topology.
The hash comes in each cloudlet's own sealed message, so nothing needs signing. It also serves as the key, so the mesh cannot read the catalog. The simulator and the generated workloads have no neighbours, so their figures leave this out.

## What went wrong

- **Acknowledgements bypassed the queue.** They are small, but 40 links that probe can draw more answers than 6 kbps carries, and connections were lost. They now wait too, ahead of all else. Ten seconds ahead was not enough.
- **The least rate was 40 bytes a second for each link,** which was twice the line in the rain.
- **A swamped mesh slowed the hub's line,** and the other cloudlets took 5 to 8 s. A declared terminal now counts as one link there, and loss needs as many links as delay does.
- **A full queue drops large packets and lets small ones in,** which looked like a small MTU.
- **Waiting for most links to be in trouble took 30 s behind a deep queue,** since only those that have had their turn can be. Slowing down while nothing is heard made it worse at first: only acknowledgements went, and those draw none.
- A fleet that connects together went on reading the clock together, every five minutes.

## What is left

A second count is bound by its bytes. With 20 of 40 cloudlets behind 128 kbps and a third of the events new in each epoch, it adds 170 to 340 entries, or 1.5 to 2.3 KB for each cloudlet. In virtual time (three seeds of seven epochs) most rankings
took under 1.4 s, and the worst 4.9 to 8.9 s. Undeclared, the worst took 4.4 to 18 s: the terminal's queue overflows, and going on without one straggler changes the catalog for all again. Waiting 2.5 s longer in silence changed nothing.
Compressing a change against the entries that it removes saved only 11%, and was left out.

The very first burst into an undeclared line is still sent at once. With a short queue up to 14 times its bytes were offered before the rate was known, and it took about twice its time. After rain, the first exchange takes two to four times as long as it need.
