# An export of possible pleas stopped at about 1,000

- **Found by** a model tester of the connectors.
- **It showed** so: Of 2,400 possible pleas, most still at their cloudlet, `/v1/calls.csv?kind=doubtful` had 1,001, with status 200.
- **Cause:** The export fetched the texts of its first page only.
- **Fix:** It first fetches all that were counted when it began, 1,000 at a time, and is a 503 if they have not come within `wait`. Those that have come stay, so each try gets further. The header `Crest-Unfetched` counts those that could not be asked for.
- **Rejected:** Fetching page by page, which can only break off a file that has begun. Failing while any cloudlet is away, which in a storm is always.
- **Test:** `api.TestAFileOfPossiblePleasIsWholeOrFails`.
- **Cost:** Such an export brings every text over the links, and fails where it gave a part.
