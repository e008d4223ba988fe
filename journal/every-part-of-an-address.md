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

## Real street names

The reader took words for a street's name only if each looked like a name, so "Live Oak St" and "Van Buren Ave" gave no address. Now a house's number and a sort of street frame a name of any words, unless those read as a sentence or a count.
A street without a sort needs more: "at" and capitals, or a number too exact for a count at the start of a clause.

Each house of four public files called in four wordings: a full sentence, lower case, capitals, and the address first (`go test ./internal/hub/streets -run EachHouse -v -addresses FILES`).
The rules were written from the misses of the three cities' 311 files. The fourth file, `rrad`'s sample of OpenAddresses, was kept back.

| | Calls | No address, before | After | No position, before | After |
|---|---|---|---|---|---|
| Chicago | 3,220 | 28 | 21 | 829 | 29 |
| San Diego | 14,660 | 476 | 72 | 3,997 | 106 |
| Houston, whose file mostly has no sorts | 8,856 | 4,545 | 567 | 4,711 | 571 |
| Kept back, from many states | 12,736 | 528 | 234 | 3,468 | 248 |

Most of the calls with an address and no position were one wording: in "HELP 120 OAK ST, WATER RISING", the capitals made "WATER RISING" a town that the book lacked.
Reading such a text as lower case would also have let real unknown towns through, so only a clause that states a trouble and has no name is passed over.

No call was drawn on a wrong house of its own file. Each was also tried against a book that had its number only on streets whose names lack one of its words.
That put "El Camino Real" on "Camino Real" in the file that was kept back, and we fixed it afterwards. Nine calls of San Diego still fit such a book: the word was a flat's, "(Sb)" or "Dy".

The price is false addresses. Of 60,343 tweets and news lines, 20 gained one, and all but two of those were wrong, such as "milk - 960 tons". Two further rules were written from them, and not counted again.

## Wrong guesses

- The first version passed 1,000 cases, and failed at 708 to 1,760 on other seeds. A town in lower case that the book lacks (", dunlow") was taken for no town, so the call went to the nearest house. The reader is now asked whether that word is a name.
- That still missed ", w dunlow" and ", st. dunlow". The question now skips a prefix.
- A call's direction used to fit a house without one, in case the file had left it out. It no longer does: "S Magnolia St" and "Magnolia St" may be two streets.

## What the input cannot decide

An imported row has an address without a town, and `q7: Pellam` or `q7: Android`. Neither word is a town of the book. The first is a town that the book lacks,
and drawing the call would put it on another town's house. The two rows differ only in a word that crest does not know, so both stay unplaced (`unknown-name-unplaces-a-call`).
