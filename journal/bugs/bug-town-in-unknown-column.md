# A call is drawn in another town if its town's column is unknown

**Found by** a model tester, with `town_in_unknown_column --brackets`. A call from 77 Pecan Dr, with Farville under "Last Known Address (City)", is drawn on 77 Pecan Dr in Dunlow. The call does show the town.

**Cause.** The cell becomes a remark. `remarksDisagree` stops the placing only for a town that the address book has. "CityName" and "Which town?" were fixed by reading those names as towns.

**Fix.** The column's name no longer matters. If the address names no town or postcode of the book's, any remark that is a bare name or a postcode leaves the call unplaced, unless another remark is the house's own town (`mayBeLocality`).

**Tests.** `streets.TestACallIsNotPutOnAHouseThatOnlyPartOfItNames`, `TestARemarkThatCannotBeAnotherTownLeavesACallOnItsHouse`.

**Cost.** An imported address without a town stays unplaced beside a cell such as "Crew: Alpha".
