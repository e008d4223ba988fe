# What a viewer sees

A viewer could read a one-household event's position to a metre, "45 elm", a handle and
"504,555,0156". Redaction listed the ways to write an address, in three languages, and each review had
added a pattern. The list could never be finished, so it was turned round: every number is hidden
unless its neighbours show it to be a count, a time, an ordinal or a road.

| | Patterns for addresses | Every number, unless harmless |
|---|---|---|
| Leaks in 36 model-written strings, written after both | 19 | 5 |
| House numbers hidden, Houston in lower case | 2,460 of 2,488 | 2,488 |
| The same, San Diego | 1,301 of 1,302 | 1,302 |
| Disaster messages with a digit that changed, of 797 | 277 | 684 |
| Time for a message | 46 µs | 106 µs |

Of the five leaks, two were a street named like a unit ("17 feet road"), and the others a spelled-out
number, a spelled-out e-mail address and a name. Four were then fixed, so later figures on these strings
would not be blind. The price is the fourth row: viewers lose years, sums and some counts. Commanders pay none of it.
Most names still pass, and the docs say so.

Positions are rounded to 0.01 degrees for every event. Keeping fine positions for events with many
reporters would have served wall screens better, but twenty relatives can report one house. Adding
noise instead of rounding would average out over epochs. A description is rebuilt field by field for a
viewer, so a field that is added later is withheld until somebody decides about it. A guard's key is made from its
cell or name, and is withheld too.
