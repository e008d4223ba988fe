# 300 closings in one epoch stopped the ranking, and then it counted nobody

- **Found by** a model tester (`many_closings_stop_the_ranking`).
- **It showed** so: In a region of 3,000 rows, 200 `resolve` rulings took the hub 310 CPU-s. The first ranking came 52 s late, with no event and all eight healthy cloudlets missing.
- **Cause:** The closings of one `Learn` share a scheme, but seven places did the scheme's work for each closing.

| Where | For each closing | Now |
|---|---|---|
| `Learn` | Built the scheme's entries, and judged the whole sample by all closings so far. That was 68% of the hub's time | Once for each run of closings (`step.sealer`). A merge, split, alias or undo ends a run |
| The draft | Listed the rulings in force twice, and built the overlay again | Only an undo needs the lists. The overlay grows by one order |
| The archive | Kept 256 scopes, so with 300 each miss unpacked all 300, each with its own copy of the scheme | Keeps a `Learn`'s scopes together, with one copy |
| A cloudlet | Matched its whole window: 4 CPU-s for 300 | Once for all (`tally.Matches`) |
| A cloudlet's disk | Three syncs in a row, and a pass for the window's touches | All files are written side by side, and each report's touches are looked at once |
| The gallery | Read and matched each photo's report | Once for all |
| `Matcher.Place` | Searched all earlier closings | A binary search |

- **A wrong guess:** With only the hub's part mended the script said "right", but its first ranking still had 0 events and 8 of 8 missing. The cloudlets were taking their censuses, and the hub gave up on the whole fleet after 4 s. So a step now waits, up to an epoch, while most of the fleet is late with questions that brought it closings (`takingCensuses`). The next run then waited 37 s, with idle cores: 900 syncs in a row on a busy disk, which no profile of the CPU had shown.
- **Now:** The script's first ranking is complete, and comes after 4.0 s for 11 CPU-s, where an epoch without closings takes 5. The machine's load was over 100.
- **Tests:** `step.TestManyClosingsCostLittleMoreThanOne`, `tally.TestCensusesThatShareTheirMatchesEqualThoseTakenAlone`, `rounds.TestAFleetThatIsBusyWithClosingsIsNotGivenUp`.
- **What still grows:** A census is one label for each report and one file, and a sampled report has one note for each closing in the window. So the work is closings times reports, at about 50 ns each, and no longer at the price of a match. Closings that alternate with merges each get a scheme of their own.
