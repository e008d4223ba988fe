# One Step, run as a coroutine

## The problem

The hub must compute exactly what the centralized function does, while its answers arrive over
seconds, out of order, from cloudlets that may vanish halfway. Writing the logic twice, once straight
and once as a state machine, would make every later change to Step a chance for the two to part.

## Options

| Option | Verdict |
|---|---|
| A second, event-driven copy of Step in the hub | Rejected unbuilt: two copies of the subtlest logic. |
| Step as an explicit state machine, driven by both | Rejected unbuilt: the definition of the right answer would be the hardest file to read. |
| Step blocks on a goroutine and channels | Rejected unbuilt: a simulation could not replay from a seed. |
| Step is straight-line code over a `Source`, and the hub runs it with `iter.Pull` | Chosen. Control passes back and forth on one thread, so it is deterministic and does no I/O. |

Dropping a cloudlet is then trivial to get right: throw the coroutine away and start another. To make
that cheap, answers are filed by question and outlive the attempt. A restart that reaches the same
catalog sends nothing at all. The same mechanism gives revisions, and the push: it is only a question
asked before the cut that it is about.

## What went wrong

- **Late epochs starved.** At first one revision or late epoch ran at a time, and each regular step
  restarted it. With 1 s epochs over a 600 ms round trip, regular steps follow one another without a
  pause, and 4 of 20 epochs were published. Then six side jobs ran at once, and a regular step waited
  up to 2 s for one that it had overtaken twice. A second bug hid behind that one: only the newest
  late epoch was considered, and while the hub is behind, that one is never yet eligible.
- **That is still not enough at 1 s.** With ten cloudlets at 64 to 512 kbps, 2 s epochs now all come
  out, 3 to 7 s after their end, some as late epochs. At 1 s only about half are out 15 s after the
  last: a step needs two round trips or more, and the budget (6,400 bytes) allows few late ones.
  Catching up also costs the newest ranking, whose delay went from about 2.3 s to about 5 s there.
  Running regular steps in a pipeline would be the real fix.
- **Giving way fed on itself.** The history checker found regular rankings taking 2 to 9 s at 3 s
  epochs long after the faults had stopped. Each one waited for a side job, was restarted by its new
  catalog, and so left no idle time for the next side job, which then had to be waited for too. Side
  jobs now stand still while a regular step races the clock, and get a turn only if none has finished
  for 8 s. A lag of under 5 s is made up in order, so one deadline no longer makes a late epoch.
- **Standing still starved them again.** With that rule alone, one run had not caught up seven minutes
  after its faults stopped: the hub never became idle. What helped was asking the next epoch's first
  question while a slow step is still running. `crest-bench torture --for 60s --epoch 3s --faults
  cut,kill`, seeds 43 and 44, one run each, read about two minutes after the last fault:

  | Side jobs | Median delay of regular rankings, s | Epochs still unpublished |
  |---|---|---|
  | Waited for once overtaken twice (2a187f7) | 5.4, 4.6 | 0, 0 |
  | Get a turn after 8 s (301d84c) | 3.8, 2.8 | 8, 2 |
  | **The same, asking ahead** | **1.8, 1.4** | **4, 0** |
  | A turn after 3 s, asking ahead | 3.3, 4.5 | 1, 1 |

  The newest ranking matters most, so the third row stays. Every row misses the checker's deadlines:
  3 s epochs over a 600 ms round trip leave no slack for faults.
- **Small budgets collapsed.** At 12,000 bytes an epoch with bursty loss, three of five epochs got no
  ranking. Overdue cloudlets were dropped, the restart sent a new catalog to the rest and used up
  their budgets too, a step with nobody in it faded every event, and the next epoch had to send the
  whole catalog again. Three changes broke the loop: no redundant copies below a 30,000-byte budget,
  a step waits while budgets hold most of the fleet, and a step that has just lost half of its
  producers leaves the catalog alone. The same run then gave a complete ranking for all five epochs,
  after 13.0, 8.8, 1.1, 3.1 and 1.0 s.
- **Deadlines cost a second round.** A cloudlet that dies at the cut costs the deadline and then a
  new catalog and push, because its evidence must not shape the ranking: 4.3 to 5.0 s in most
  simulated epochs with a 3 s deadline, and 8.3 s when a second one dropped out of the retry.
  Starting the second attempt speculatively would hide most of that. It is not built.
