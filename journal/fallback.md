# Doing without a cloudlet that dies at the cut

## The problem

With a tenth of the fleet failing, the worst daily epoch took 7.4 s, and five of six torture runs missed the 5 s
deadline. The logs showed why. The hub waited 2.7 s for a dead cloudlet. Without its evidence the catalog
was different, so everybody pushed again. If another died meanwhile, the wait began anew.

## Options

1. **Keep the dead cloudlet's evidence,** so that the catalog stands. A ranking would then depend on reports of
   a producer that it does not list. Ruled out.
2. **Shorter, adaptive deadlines** (0e51359): once four fifths have answered, the rest get three times as long as
   those took, and at least 1 s.
3. **A fallback.** When every awaited answer is 1 s late, a second attempt starts without those cloudlets, while the
   first goes on waiting. Whichever the deadline leaves standing is published. A fallback that is ready at 4 s is published then.

`crest-bench simulate` at 0e51359 and its parent: 400 cloudlets, 150,000 reports an hour, 60 epochs. With
`--struck 0.1`, 40 cloudlets are cut, killed or slowed in *every* epoch, each at its own moment from 1 s before the
cut to 2 s after. The first, cold epoch is given apart.

| | Struck: median, worst | Cold epoch | 10% loss: median, worst | Epochs in which 10% loss left a healthy cloudlet out |
|---|---|---|---|---|
| Fixed deadlines alone | 6.14, 7.25 s | 7.03 s | 0.39, 1.10 s | 0 |
| **Fixed, with a fallback** | **4.00, 5.45 s** | 11.06 s | 0.39, 1.95 s | 0 |
| Adaptive, with a fallback | 4.00, 4.89 s | 9.07 s | 0.39, 2.38 s | 7 |

Adaptive deadlines gained little where cloudlets died, and called healthy ones missing in one epoch in nine where
packets were lost. So deadlines stay fixed, and the fallback hides the second push behind them.

## What it costs

- A false alarm is one more push from every cloudlet, and a review at the hub. Payload was the same at 10% loss, and 9% higher when struck.
- **A cold start with deaths got worse.** Every event is new, so each fallback numbers them differently and sends
  most of the catalog again, on links that are still carrying the last. A cold start now has no fallback.
- A link holds one catalog at a time, so the last one that a cloudlet counted under is not always the published
  one. Requests for photos had relied on that, and now name the catalog by its digest.

Probing a silent link, to tell a death from a lost packet, was planned and then dropped: it would shorten a
wait that the fallback has already put to use, and in a fade it would give the wrong answer.

## Deaths in a chain

On 400 real processes, with five minutes of reports and faults replayed in each 20 s, `--faulty 0.1` still gave a worst epoch of
10.2 s (seed 5201), where the simulation at true speed gave 5.3 s. We suspected the hub's processor, and a trace showed otherwise:

| Seconds after the end | What happened |
|---|---|
| 1.05 | Two that died at the cut lag. A fallback reviews for 0.3 s, and everybody pushes again. |
| 2.68 | That push meets one that died at 1.4 s, after its first. Another fallback. |
| 5.12 | A pull meets one that died at 4.0 s. Another. |
| 6.5 to 9.5 | A guard is heavy, so a pull, evidence and a last push follow. |

Every further round is one more chance to meet a death, and the replay makes deaths 15 times as frequent. Only the first option
above would end the chain, so it stays.

## Other waits that were found on the way

- A fleet that restarted at the cut got an empty partial ranking at once. The hub now waits 2.5 s when most of
  the last ranking's producers have only just left.
- Six older revisions could hold every place for side jobs until the newest one's 30 s ran out. The oldest now gives way.
- A new leader asked nothing until the fleet had called. It now asks each cloudlet as it calls, and stops waiting
  after a pause of 1.5 s in the calls.
- With 1,000 cloudlet processes on 8 cores, nearly all answers came after the deadline. The hub published rankings
  without 983 to 1,000 of them, and the few that were left looked like a light load, so it hauled their whole windows.
  A deadline is meant for the odd one out. While much of the fleet is late and answers still come in, the hub now waits.
- 25 cloudlets that healed one after another brought six revisions of each of two epochs within 9 s. They are now spaced.
- A new leader did not know the catalog that its predecessor had sent ahead of the cut, and sent all of its own. A cloudlet
  now names its last three, one of which is the ledger's.

## Afterwards

Option 1 won in the end, in a stricter form, and the fallback was deleted: see [learn-and-rank.md](learn-and-rank.md).
