# Showing what a silent place last said

## The problem

A ranking counts only the cloudlets that answered. In a run of three cloudlets, the top event, with 100 reporters, vanished one epoch after its cloudlet was cut.
The ranking was right and said that it was partial, but a commander reads an event's going as good news.

## Options

None was timed: the choice is about what is shown. The examples are worked by hand, for a window of six epochs, in which a steady event's reports lose 2/7 of their value in an epoch.

| Rule | What goes wrong |
|---|---|
| Count a missing cloudlet's old sums | The ranking is no longer exact for the cuts that it names, and the event still fades in half an hour. |
| List each event that left while any of its holders was missing | A large event has reports at dozens of cloudlets, so one dead link lists events that merely faded. |
| List it if ageing alone would have kept it, as an event's `why_not` did | It misses an event at 1.3 times the threshold with 60% of its score gone silent, since 1.3 × 5/7 is under 1. It also named every missing cloudlet, holder or not. |
| **Freeze the silent shares, fade the rest, and compare with the threshold** | It can list an event that would just have faded out. That is the safe side. |

Each snapshot already had the ranked events' shares by cloudlet, for trends, so this costs the links nothing.

## Details that mattered

- It is part of the step, and not of the API, so that a revision never changes, all hubs agree, and `crest verify` recomputes it.
- The threshold is the lowest since the event left. With the present one, a surge elsewhere would wipe out the memory of a silent parish for good.
- A closed event stays in the snapshot and is only left out of the list, so that an undo shows it again.

- The first version remembered an event only as it left the ranking. A tester gave one 30 reporters at the cloudlet that was then cut, and one elsewhere. It stayed ranked at scores 4, 3, 2 and 1,
  and then went for good, since its last ranking had no missing holder. The shares are now kept from the epoch in which a holder goes silent. The property test had passed: its model shared the mistake.

## Limits

It starts from the ranking before. An event that only a revision of an older epoch ever had is announced as late instead.
