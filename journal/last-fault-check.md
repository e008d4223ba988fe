# The fault check after the last fix

A model that wrote none of crest checked commit 5bd275c, with three hubs and new seeds.

| | Runs | Faults | Reports | Rankings |
|---|---|---|---|---|
| A recorder and checker by other models | 8 | 165 | 76,493 | 786 |
| `crest-bench torture` | 2 | 121 | 48,623 | 295 |

No receipt was lost. Both tortures kept every promise, though neither drew `hub-crash-loop` or `hub-rollback`, and `crest verify` could not check 57 rankings.
Four upgrades from 62bce8a and e62e221 kept their reports, IDs, rulings and calls.

The recorder flagged four differences that nobody has traced or repeated:

- After rules were loaded, an event was split, with an announcement, although nobody had asked and its reports were of one scene. Another tester saw this once, with right scores, and could not repeat it in 12 tries. It is probably crest's fault.
- Half of a split event that was marked false returned an epoch after the other half. It is probably the checker's.
- One event's `disputed` was one above the checker's count, in two revisions.
- One closed report counted for another event, as in `closed-reports-drift`.
