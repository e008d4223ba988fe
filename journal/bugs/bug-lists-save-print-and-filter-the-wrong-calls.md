# The scenes were saved and printed wrongly, and a filter lacked a kind

- **Found by** a model tester in Chromium.
- **It showed** as a CSV of all 129 calls on the tab "6 with a team", without what a crew had found; as a print of 50 of 121 scenes; and as a Kind filter without medical, while three such calls lay behind 100 graver ones.
- **Cause:** The calls' export knew nothing of scenes. Only the calls fetched all their pages for paper. The filter was filled from the page on show and the last ranking.
- **Fix:** The exports take the scenes' `show` and `owner`, and their history has each crew's report. Both lists print through `fetchForPaper`. `/v1/map` names the rules' kinds, and the filter offers them all.
- **Tests:** `board.TestScenesAreSavedByTheirTabAndPrintedWhole` and `TestTheKindFilterOffersAKindThatIsOnNoPage`.
- **Cost:** Two parameters and a field. Beyond 200,000 open calls, when some are in no scene, such an export is a 503.

## Left as it is

The first two were [fixed later](bug-undone-plea-stays-a-call.md).

- **A search finds no note.** It is documented to cover texts, contacts, owners and IDs. Notes would need the index of words to be built anew. The CSV has them.
- **A possible plea stays among the calls after its Acknowledge is undone,** so the header counts a call while the possible pleas still list it. The index knows how many decisions a row has, and not which were undone. Staying is the safe side, so the row now says why it counts (`TestAPossiblePleaSaysWhyItCountsAsACallAfterAnUndo`). That explains the count, and does not change it.
- **Two teams that were sent across a cut** both show already, as `calls.TestTwoTeamsThatWereSentAcrossACutShowUntilACommanderHasSeenThem` checks.
