# A closed incident was held to a count that was not its own

A model tester found three ways. Their scripts are right now.

| Script | It showed | Cause |
|---|---|---|
| `rekindled_fire_stays_closed` | 150 new reporters left it closed | It was closed while unranked, and had to double the 100 of its last ranking |
| `parted_incident_stays_closed` | A part grew from 5 to 155, and stayed closed | After the undo of a merge, each part had to double the whole's count |
| `resolved_part_keeps_incident_closed` | It never reopened | One resolved part took the whole incident's review away |

**Fix.** Where the count at the closing is unknown, [one new reporter](bug-missed-newcomers-leave-incident-closed.md) is enough at once (`Review.Uncounted`). An event that comes back with only its old reporters stays closed.
A part that a ruling has closed is left out of the review.

**Tests:** `api.TestOneNewReporterReopensAnIncidentWhoseCountAtItsClosingIsUnknown` and `TestAResolvedPartKeepsNoIncidentFromReopening`.

**Cost:** After the undo of a merge, one straggler reopens the larger part too.
