# Closed reports counted again for a neighbour that grew

- **Found by** a model tester of the core. 62bce8a has it too.
- **It showed** so: A bridge with 15 unpinned reports was resolved. Another, 5 km off, then grew from 3 reporters to 103, and was shown with 118.
- **Cause:** Each count matched a report among the events of the ruling's time, but by their entries of today. An older event that had gained weight, ground or a name won it. A closed event that grew closed its neighbour's reports likewise.
- **Fix:** A closing keeps the entries of its event and of the 16 nearest live ones, and the IDs of 16 faded ones (`catalog.Surroundings`). A report from before it is matched among those too. Only what has changed since goes down the links.
- **The fix caused two bugs,** which a model tester of the fixes found. Kept names were not read anew under new words, nor learnt from the ruling's own epoch, so a pin overruled a name and reports crossed the closing either way.
  Now new words drop the surroundings, and a pin there overrules no name. And the trail was matched without regard to closings, so a split was announced in every epoch. Taking every report to be from before the closing moved that loop to events that had returned, as the same tester found.
  Now the report's epoch decides. In the ruling's own epoch, or with `--window all`, it is taken to be later and keeps every event that it was announced for, so at worst one split is announced for reports that stay closed.
- **Tests:** `rulings.TestClosedReportsCountForNoNeighbourThatGrows`, `TestANewNameMovesNoReportAcrossAClosing`, `TestClosedReportsThatANeighbourWouldTakeAreNotAnnouncedAsMoved`, `TestASplitOfAnEventThatHasReturnedIsAnnouncedOnce`, `catalog.TestAClosingGoesByItsSurroundingsAsTheyWere`.
- **Measured** on three generated storms of 4,000 reports, with a closing in each of 32 epochs and a window of 8. Of about 3,000 closed reports, 53 counted again before and 24 do now. Of other events' reports, 101 were closed before and 60 are now.
- **Cost:** In those runs the state grew by about 40 KB, and the catalog's new entries by 1.2 KB an epoch, before compression. Without a closing in the window there is none.
- **Still open:** A farther event can still take closed reports, or lose its own, as can any under a closing of an earlier release, or one that new words or 64 newer ones follow. `TestClosedReportsCountForNoEventBeyondTheNearest` is marked as a known bug.
- **Tried and failed:** Keeping every entry. With the first fix it left 11 and 44, since later rulings and reports that match nothing shift some too, and took up to 8 KB more in each epoch, on links whose budget may be 12,000 bytes.

**Outcome.** Fixed. [Closings are counted at the cloudlets](../closings-at-the-cloudlets.md), so no later catalog or words can open a report that the event had. The marked test passes, as does `TestClosedReportsStayClosedUnderNewWords`.
