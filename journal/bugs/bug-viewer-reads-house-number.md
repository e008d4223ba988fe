# A viewer could read or guess a house number

- **Found by** model testers of the board, the calls and the clients.
- **It showed** so: "1800 Miles Road", "4817 of Elm" and "jane.doe at gmail.com" passed, and a search for each number found a listed house.
- **Cause:** A word that follows counts was enough to make a number harmless. The search looked up the query in the whole gazetteer.
- **Fix:** A counted word must be in lower case and begin no street's name. A viewer's query that redaction would change is not looked up.
- **Tests:** `redact.TestNoStreetsNameMakesAHouseNumberACount`, `TestLessUsualAddressesAreHidden`, `api.TestAViewersSearchGoesByWhatAViewerSees`.
- **Cost:** Viewers lose the counts in texts that are all capitals. "1800 miles", with no more, still reads as a distance.
