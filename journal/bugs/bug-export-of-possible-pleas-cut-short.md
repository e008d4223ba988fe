# An export of possible pleas stopped at about 1,000

- **Found by** a model tester of the connectors.
- **It showed** so: Of 2,400 possible pleas, most still at their cloudlet, `/v1/calls.csv?kind=doubtful` had 1,001, with status 200.
- **Cause:** The export fetched the texts of its first page only.
- **Fix:** It first fetches all that were counted when it began, 1,000 at a time, for as long as `wait` allows. Those that have come stay, so each try gets further. The header `Crest-Unfetched` counts the rest, and so does the name of a download, as in `crest-calls-lacks-900.csv`.
- **Wrong at first:** It was a 503 until all had come. A model tester showed with `doubtful_file_is_refused` that one cloudlet then kept the whole fleet's possible pleas from their reader: for 42 s after a cut, and for 43 s on a budget of 12,000 bytes. The test asked for that 503, and now asks for exactly the rows that are held and the count of the rest.
- **Rejected:** Fetching page by page, which can only break off a file that has begun. Failing while any cloudlet is away, which in a storm is always.
- **Test:** `api.TestAFileOfPossiblePleasIsWholeOrSaysWhatItLacks`.
- **Cost:** Such an export brings every text over the links, and a program must read the header to tell a part from the whole.
