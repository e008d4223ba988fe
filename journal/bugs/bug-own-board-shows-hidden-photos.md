# A cloudlet's own board showed photos that a commander had hidden

- **Found by** a model's reading of the manual, which admitted it.
- **Cause:** Hidings were only in the hubs' ledger.
- **Fix:** The leader sends each cloudlet the looks of the hidden photos (`photo/hidden`), and the cloudlet keeps them in a file. Its desk hides whatever looks like one, since its own previews have other IDs.
  A cloudlet that is cut off hears when it is back.
- **Tests:** `outage.TestACloudletsOwnBoardHidesWhatACommanderHasHidden`, which also shows the photo again. `hidden.TestACloudletComesToHoldTheHubsListThroughRestoresAndLostAnswers`.
- **Cost:** 26 bytes on each link for each hiding, within a sixteenth of the budget, and one short exchange on each new link. A fleet that has hidden nothing sends nothing.
  A hiding that a restore has lost holds at the cloudlets until the next hiding.
