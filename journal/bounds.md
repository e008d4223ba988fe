# Floors by load, and ceilings by bucket

## The problem

Events are few and numbered, so bounding them is easy. Guards are the cost: each unmatched report
counts under six windows and its names, and a mean cloudlet in the daily case has thousands of keys.
With 400 cloudlets a floor is only a few reports, so TPUT's "list what is above the floor" lists
hundreds of them, each needing four bytes of key.

## The choice

A cloudlet sends one ceiling for a *bucket* of guards, in about two bytes. A window is fed
only by the cloudlets near it, so the sum of their ceilings is a usable bound although no key was
named. Floors follow each cloudlet's load, which keeps the push about the same size at a cloudlet
twenty times as busy as the mean.

Nothing is kept between epochs. Standing ceilings would save bytes, but the push already fits one
packet, and state that both ends must agree on is where exactness would be easiest to lose. The
forecast comes from the epoch's own evidence instead, so a new hub needs no warm-up.

## How coarse a bucket?

The first guess was one bucket for all windows of a kind in a district of 1.7 to 3.4 km. It failed:
every epoch of the daily case needed a pull. Printing the hot buckets showed why. Their ceilings
added up to 65 to 110% of τ, while the heaviest real guard in them was 25 to 50%, because each cloudlet's
heaviest window is a different one. Nearly all were windows for any kind.

`crest-bench simulate`, daily case, seed 12, means of seven epochs; bytes are per cloudlet:

| Buckets | Any-kind windows | Floors, % of τ | Rounds | Values pulled | Bytes of sums |
|---|---|---|---|---|---|
| By district | 1,536 and 384 | 35 | 2.00 | 7,454 | 618 |
| By district | 1,536 and 384 | 20 | 1.86 | 413 | 654 |
| By district and shift, for any kind | 1,536 and 384 | 30 | 2.00 | 573 | 594 |
| Each any-kind window alone | 1,536 and 384 | 30 | 1.43 | 327 | 722 |
| Every window alone | 1,536 and 384 | 35 | 1.86 | 934 | 759 |
| By corner, at each size | 1,536 and 384 | 30 | 2.00 | 1,042 | 641 |
| By corner, at each size | 768 and 192 | 40 | 1.86 | 484 | 539 |
| **By corner, at each size** | **768 and 192** | **30** | **1.14** | **55** | **589** |

The district layout is in commit 37151cc. The winner gives up reach for mixed kinds, 280 m instead of
570 m, which is enough for a bridge and the road that it closes.

## Dividing ahead of the cut

A town's unrelated households outweigh τ in any large window, and so does the word "help". Finding
that out at the cut would cost several rounds in every epoch. So learning divides a guard once the
sample puts it at 40% of τ with no event in it. That changes which keys exist, and excuses none from
the proof.

At first the divided set was rebuilt from each sample. On 12,000-byte budgets, where a busy
cloudlet's sample is thinned about tenfold, the same guard then tripped in three epochs running,
and every step took four or five rounds. A guard now stays divided for four epochs without new
evidence. Two of the last three epochs of that run took two rounds.

## When τ is tiny

With fewer than 25 real events, or a handful of reports, τ is a vote or none, and every guard
"reaches" it. Dividing would put a key for every report into the catalog. Step instead takes all
unmatched reports once, and the guards are settled because learning has seen each of them.

## Near misses

Once learning had matured, 6 of 14 epochs of the daily case still took a pull, each for a bucket
whose bound was 100 to 112% of τ. One bucket came back in five of them: two busy corners had hashed
together. Means of 21 simulated epochs, two seeds:

| Buckets | Floors, % of τ | Divide at, % of τ | Rounds | Bytes of sums | Bytes of catalog |
|---|---|---|---|---|---|
| 16,384 | 20 | 40 | 1.19 | 740 | 718 |
| 65,536 | 24 | 33 | 1.00 | 878 | 793 |
| 65,536 | 20 | 40 | 1.00 | 928 | 716 |
| 65,536 | 15 | 40 | 1.00 | 1,039 | 716 |

A pull costs about 0.7 s and a packet each way on every link, so 65,536 buckets are worth their
bytes. With floors of 22% they broke the test that the rounds send under a fifth of the counts, at
1,041 bytes a cloudlet against its limit of 836. Rice coding the ceilings, which had taken three bytes
each as varints, gave 904. The collisions had been the real cause, so the floors could go back up:
26% gave no pull in the 21 epochs, on 706 bytes, where 30% gave two, on 659.
