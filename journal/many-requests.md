# Sixty-four commanders at once

## The problem

[Rankings on demand](on-demand.md) ran one at a time, at 2 to 4 s each, and the ninth to wait was refused. When 64 asked, 58 were refused, and each link carried 389 KB.

## What a request is made of

27 requests were counted centrally on the daily case (seed 3101, a million votes in the window, 48% of them unmatched).
A scheme's update is 1.1 to 2.5 KB, so 64 take about 100 KB of each link. All of a median cloudlet's votes take 24 KB, and the busiest's 300.
So for nine cloudlets in ten the votes are cheaper. For a busy one on 64 kbps, either way takes about 13 s. That is the limit for the last answer.

## The options

| Option | Verdict |
|---|---|
| One joint scheme for all who wait | It shares the most. But an answer would depend on who else asked, and `crest rank --bbox` could not repeat it. Not built. |
| One deep catalog an epoch, whatever is asked | A small box needs every vote of its ground, so this ships all votes. Not built. |
| A short list of a request's names, to find the cloudlets that matter | A quarter of an event's votes come from afar, so nearly every busy cloudlet matters, and it adds a round trip. Not built. |
| **Each request keeps its own step. Links carry many at once, and quiet cloudlets hand over their votes** | No answer changes. |

A link has 32 *tracks* for requests, each with its own slot for a scheme, so a pull sends no scheme again and none is written to the card.
Each step runs in the background, and only its questions come back to the rounds' goroutine. Before, only its learning did, and the rest of 32 steps would have stalled the rounds for seconds.

## What each change gained

`crest-bench simulate --crowd-at 26m`, in virtual time, where computing is free. Seconds are for the first, the median and the last of 64 answers. Each is one run.

| Version | 100 cloudlets, seed 3102 | 50, of which a busy one has 64 kbps, seed 3103 |
|---|---|---|
| 16 tracks, and at most 2 s queued on a link | 15.6, 27.4, 41.4 | |
| A sample's size is foreseen from the uniform one, and a queue has no spare packets | 14.3, 22.1, 31.8 | |
| 32 tracks, and no request waits twice for votes | 10.1, 16.6, 27.9 | |
| Votes may take 5 s, and not 3.8 | | 9.9, 21.1, 31.5 |
| A queue for each direction | | 9.8, 17.8, 25.9 |
| 5 s queued, and samples travel while votes are fetched | 7.1, 12.7, 19.2 | 7.1, 13.9, 20.5 |
| The same crowd an epoch later, when the hub holds most votes | 3.3, 9.0, 14.0 | 3.8, 11.1, 16.2 |

| Case | Answers | IP bytes of a mean link in that epoch | The next ranking |
|---|---|---|---|
| 100 cloudlets at the daily load of each | as above | 39 KB | 0.37 s |
| The daily case, seed 3104 | 9.1, 17.3, 26.4 | 81 KB | 0.39 s |
| 1,000 cloudlets with meshes, districts and the hub's line, at 500,000 reports an hour, seed 3105 | 11.1, 16.7, 22.3 | 8 KB, in the run before the last change | 1.3 s |

The timed runs but the first left out the check of the answers, which doubles their time. The tests make it.
The state's peak was not run. There the hub can hold the votes of only about half of the fleet, and 500 times 100 KB take over three minutes of its line. Districts are the way at that load.

## On real processes

`crest-bench run --hubs 3 --epoch 45s --workload-epoch 10m --window 3 --warmup 3 --epochs 3 --crowd 64` ran the 50 cloudlets above, with a crowd in each of three epochs.
All shared about ten cores of a machine with a load of 50 to 150. The benchmark's client gives up after 30 s, so **both runs failed**, and the medians leave those requests out.

| Version | Answered in 30 s | Median | Regular rankings | A hub's CPU an epoch; memory |
|---|---|---|---|---|
| The third row above | 172 of 192 | 18.3 s | 0.43 to 0.45 s | 48 s; 732 MB |
| The last | 158 of 192: 38, 56 and 64 | 16.8 s | 0.48, 1.10 and 0.51 s | 75 s; 775 MB |

None was refused or partial, each eighth was checked and equalled `crest rank`, and budgets held. The ranking of 1.10 s needed a pull, whose cause was not traced.
The hub's wait for cores is the likely reason that the later version did no better. No run was made on an idle machine.

## What went wrong

- The guess was that bytes would be the limit. It was the guesses of them: a sample's generous size let only two questions onto a link.
- In the state case, half of the answers lacked a healthy cloudlet. Its votes had queued behind its neighbours'. Doubling its own allowance only found another. A mesh's votes now come in turns of 5 s, and each has the whole turn's time, and that of one more timeout.
- Each piece of background work waited for clear links. With epochs of 2 s that is once an epoch, and the property test's seed 37 never ended. Later the demo's test failed alike under load. Requests now compute unless a ranking is really due,
  and the oldest asks whenever the last ranking left no clear moment. That took a lone request from 9.5 s to 4.1.

## What is left

- A request costs the hub about 0.7 CPU seconds, on a loaded machine, and that is not shared. A third is counting the fetched votes, and a quarter learning. Matching a filtered report once, and one pass for all unresolved guards, gave 7%.
  Skipping the votes that cannot matter needs their names looked up, which is two fifths of a match. That would gain a fifth, and tie exactness to a list of all that matching depends on.
- Calls go behind the ranking's lane, so they can wait for a fetch or a queue, of about 5 s each. That was not measured.
- A long ranking is [unexamined](bugs/bug-long-ranking-unexamined.md) as before. Fetched votes could deepen its sample, but its answer would then depend on what others had asked.
- A cloudlet that has had a new vocabulary and a new link since the ranking reads by the new one, where `crest rank` takes the step's. That follows from the code, and has not been seen.
