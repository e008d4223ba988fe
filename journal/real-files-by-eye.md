# The real files, read by a model

## Method

`crest rank` on the Haiti and Houston files, with a gazetteer of 360 towns. A model read each of the top 25: for Haiti beside its reports' places, pins and titles, and for Houston, which has no text, by title and position. Neither file has true events.

| Rows of 25 | Haiti before | Haiti after | Houston, both |
|---|---|---|---|
| Drawn in the wrong town | 0 | 0 | 0 |
| Titled after another town | 1 | 1 | 0 |
| A second row for one town's needs | 3 | 0 | See below |
| A listed town drawn as a scene of under 300 m | 7 | 0 | 0 |
| Only chatter | 0 | 0 | 0 |

## A town has several points

Léogâne, Jacmel and Gressier each had two rows for water and food, 170 to 850 m apart. Each row lay on a pile of 4 to 14 pins on one exact point. Volunteers who were given only the town had looked it up, on different maps.
Carrefour's point was titled "Rue Bertin", after 2 of its 16 reports.

| Option | Result |
|---|---|
| Take the point for a placeholder | Jacmel left the top 25 altogether |
| Join piles whose main kinds differ within the pile | Never applied: all 12 on Jacmel's point have one main kind |
| **Join piles of four senders who give one listed town, with different sets of kinds** | One row each, of 58, 44 and 43 reporters, which are ranks 1 to 3 |

The row is titled after the town, and drawn as wide. The rule leaves out fires and other scenes, the trapped and the hurt, and any pile with a name of its own. No generated world changed.

That rule was brittle: with the reader's next weights, Jacmel and Gressier had two rows again. One of Jacmel's points now led with another kind, and Gressier's second point had three senders.
Points now also join if they are shown as one kind, and three senders will do for a further point. The table's "after" holds at c65cfd64 too, where the rows have 68, 59 and 42 reporters.
Jacmel's two rows had 78 between them; where the other 19 went was not traced. The rule was fitted to this one file, so the file is no test of it.

Tests: `events.TestTwoMapsPointsForOneTownAreOneRow` and `TestScenesOnExactPointsOfOneTownStayApart`.

## What is left

- Mariani's row is called "Carrefour Moussignac", a place 70 km away. The volunteers had chosen that name for reports from Mariani.
- A town's row has one title. Léogâne's second row had been "Building damage".
- Cité Soleil is unlisted, so its point is still drawn as a scene. Three of its 15 reports have the capital's default point, and some tell of hospitals elsewhere.
- The capital and Carrefour have a row for each quarter. A commander may or may not call that one event.
- Houston is one flood of 42 km with 2,128 calls, and 24 rows of 5 to 34 calls. Most of those are streets on its ground where calls are far denser. They are parts of that flood, and are left as rows because they say where to go.
