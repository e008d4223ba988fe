# Drawing a call only where every part of its address agrees

## The problem

Calls were drawn on the wrong house when the kind of road, a second direction, a town's prefix or a file's columns differed.
Each earlier fix had taught the reader one more word. The cause was common to all: the address book was keyed by the reader's
name for a house. That name exists to group reports, so it drops words ("State", a second direction, "West" before a town)
and joins synonyms. Two houses that the reader cannot tell apart were one house in the book.

## Options

| Option | Outcome |
|---|---|
| Teach the reader each lost word | Not tried again. It changes how events group, and the next lost word is again a wrong house |
| Keep the reader's key, and add a hash of the words that it dropped | Given up on paper: which words it dropped is not visible outside it, and its synonyms stay |
| Read both sides with one small parser that drops nothing | Chosen |

The reader now only says where in the text the address is. `streetOf` reads that text, and the file's cells, into direction before, keeper, sort, name and
direction after. Any word that it does not know stays in the name, so an unknown word makes a call miss, and never fit another house.
The words after the address join the street if they can be a part of one, or if the book has a street of that longer name.

A record keeps its 24 bytes, and plain names hash as before. So a book of the last release still opens and places plain addresses, which a fixture tests.
It keeps whatever was dropped when it was made, so it should be made again.

## Numbers

`TestACallIsDrawnOnlyWhereEveryPartAgreesWhateverTheColumns` makes up to three houses that differ from the caller's in at most one part, writes them in one of six layouts, and checks against a plain model.
These are made-up addresses, chosen to be hard. No real address file was used.

| | Cases | On a wrong house | Drawn, of those with one fitting house |
|---|---|---|---|
| Before | 1,000 | 54 | 105 of 436 |
| After, seven seeds | 70,000 | 0 | 91.6 to 92.6% |

Five of the seven seeds had shown the two faults below, and two were new. The misses that were read were addresses that the reader does not see at all: "Live Oak St", "US Highway 12" and "N.E.".
The old code's share is low partly because it refused such rows, and did not know two of the layouts' town columns.

## Wrong guesses

- The first version passed 1,000 cases, and failed at 708 to 1,760 on other seeds. A town in lower case that the book lacks (", dunlow") was taken for no town, so the call went to the nearest house. The reader is now asked whether that word is a name.
- That still missed ", w dunlow" and ", st. dunlow". The question now skips a prefix.
- A call's direction used to fit a house without one, in case the file had left it out. It no longer does: "S Magnolia St" and "Magnolia St" may be two streets.

## What the input cannot decide

An imported row has an address without a town, and `q7: Pellam` or `q7: Android`. Neither word is a town of the book. The first is a town that the book lacks,
and drawing the call would put it on another town's house. The two rows differ only in a word that crest does not know, so both stay unplaced (`unknown-name-unplaces-a-call`).
