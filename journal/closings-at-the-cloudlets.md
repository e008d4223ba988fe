# Closings are counted at the cloudlets

## The problem

The hub worked out at every count which reports a `resolve` had closed, from the event's 16 nearest neighbours, and it knew the earlier reporters from samples.
Four known issues came of that: [closed reports drifted](bugs/bug-closed-reports-drift.md), [new people were missed](bugs/bug-newcomers-unseen-in-crowd.md),
[earlier ones were forgotten](bugs/bug-earlier-reporters-forgotten.md), and [carried reports reopened events](bugs/bug-moved-reports-reopen.md).
Those pages have the numbers of the attempts to mend it at the hub. Each ran into the budget: exactness there meant sending a hash for each person, or 8 KB of old entries, in every epoch.

## The design

A cloudlet holds every report, and no reporter spans two. So the hub sends the question once, and the cloudlet keeps the answer.

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| Under which scheme? | A *scope* that the ruling's `Learn` fixes | Whatever the cloudlet holds | `crest verify` could not repeat that. |
| One scheme or two? | The one before, for reports that a ranking had seen, and the one after for the rest | Only the one before | The `Learn` may just have found that the newest reports are of another event. |
| What is kept? | The entry that had each report, closed or not | Only the closed ones | A closed event that grows must not close its neighbour's reports. |
| Where do scopes live? | In the snapshot of the next ranking | In the state | The state is written at every step. |
| A cloudlet was away | It says which scopes it lacks, and gets a quarter of its budget's worth at a time, each as a difference from the next | Sending all unasked | Most have no report in most spans, and need none. |
| A report comes by hand after the ruling | Its vote carries when it was first saved. If that was before the ruling, it is closed while it matches the closed event | A second census | It needs no exchange, and works after the ruling has left the window. |

The rejected options were reasoned about and not built. `step/people.go` and `catalog/surroundings.go` are gone.

## Checked

- `test/rulings` holds random rulings, outages and missed epochs to a model that knows only the rulings. The three marked tests now pass unmarked.
- The simulator runs 100 seeds with up to eight rulings each, under faults that lose censuses, against the centralized count.
- A cloudlet on a budget of 12,000 bytes that missed ten closings counts again within 30 s.
- The torture's judge recomputes each kind's `closed` total from the receipts.

## Limits

A report that no event had at the ruling, or that came by hand, is judged by today's entries of the events that existed then. So a neighbour that grows could still take such a report.
The senders of carried reports are not remembered as earlier reporters after those reports leave the window.

## Found later

A model tester upgraded a cluster of 068a042 with 12 closed events, and all came back on their old reporters. The first guess was that revisions used the old snapshots' closings, which had no scope.
Mending that did not cure it: a ranking can also run before the first `Learn` of the new release. Now a closing without a scope lets nothing return.
