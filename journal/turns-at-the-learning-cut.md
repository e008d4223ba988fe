# Turns at the learning cut

**The problem.** A region's cloudlet took 4.9 KB an epoch without photos, against a goal of 4. A copy of the source printed each packet, in virtual time. The largest waste was 35 s before the epoch's end.

Every quiet cloudlet sent its votes at the learning cut, in the same moment: 278 bytes each, or 556 KB into a queue of 32 KiB. Three fifths were dropped. The timeouts came together too, and overflowed again. Each timeout also began a search for another leader.
The answers at the epoch's end [had been scattered](scattering-the-answers.md), but nobody had looked here, since no ranking waits for these.

## The options

| Option | |
|---|---|
| The link holds the message back for a random time, by its size | Not built. The hub could not know that time, so it would call cloudlets late, and take their round trips for longer than they are. |
| **Each cloudlet has a turn, by a hash of its ID** | Chosen. The hub adds the same time to that cloudlet's deadlines. |

The turns take a sixteenth of the lead that the fleet's size and line have added, which is 1.6 s in a region, and a few milliseconds in a small fleet. With a tenth, Learn was computed 2.6 s later than before, since it waits for a packet that is lost in the last turn.

| Bytes for a mean cloudlet, after the learning cut | Before, with 500 on a quarter of the line | With turns, at full size |
|---|---|---|
| Votes | 278 | 283 |
| The same again | 375 | 11 |
| Probes, knocks and hellos | 177 | under 20 |
| Acknowledgements | 93 | 50 |

The second epoch at full size then took 3,987 bytes a cloudlet, without photos. The quarter had taken 4,884 before. The largest parts are now calls (840), results and first excerpts (780), the successor's copies and knocks (610), and keep-alives (480).

**A wrong guess.** At a quarter of the size, turns at first saved only half of the repeats. The briefings took nine tenths of that line, and the acknowledgements waited for 2 s. But that was the model's fault: the briefings' least rate had not been scaled down with the line.

## The knocks

Each cloudlet knocks at both followers 15 s and 1 s before the cut. A third of those overflowed the followers' lines, at the moment when the leader's last packets before the ranking cross them. They now leave up to F earlier, by the cloudlet's key.
