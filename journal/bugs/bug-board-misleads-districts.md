# The board misled a district's commander

**Found by** model testers, in Chromium. Each test is a part of `TestOnARunningCluster`, unless it is named in full.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A district's number 1 opened as "936 behind number 4". Incidents listed ranks 5, 8, 3 and 4. | The hub gives the region's rank if there is one. The page took it for a place in the district's list. | `placedIn` takes the rank from the district's ranking. Any other rank says "in the region". | the ranks of a district |
| With the hub down, Live showed an error. | A district's page makes four requests. | While the hub is lost, Live draws the last ranking alone. | the same |
| A note on a resolved incident kept it closed after an undo. | The question always sent `status`. | It sends what has changed, and its Undo restores only that. | a note |
| CSV on a district's briefing saved the region's ranking. | The view did not name its ranking. | It does. | the files of a district |
| A district without a cloudlet had "none" as its top event. | Only missing cloudlets made it "unknown". | Any silent district's is. | the same |
| A district's page told of no closing, and of other districts' undos. | It kept the announcements of open incidents, and those that name no event. | `/v1/changes` gives each one's `districts`. An undo has those of the ruling that it undoes. | the announcements of a district |
| Merge offered only one top list. | It read the board's live ranking. | It adds each ranked or open incident that the token may see. | merges across lists |
| A closed incident that was still ranked looked untouched. | Only open ones were fetched. | Rows and briefings mark it closed. | closed but ranked |
| Rulings said Partial, and named nobody. | That page has no side panels. | It names them. | `TestTheRulingsPageNamesTheMissingCloudlets` |

**Cost.** A district's pages for an event and for incidents fetch its ranking too. A briefing makes one more request. Opening Merge fetches the incidents.
