# A district's Calls page lacked a new call for a minute

**Found by** a model tester, with `district_calls_page_misses_new_call`.

**Steps.** Use two districts and epochs of 5 minutes.

1. Send 210 grave calls in the west.
2. Open Calls with a token for the east.
3. Send a less urgent plea in the east.

**How it showed.** The header counted one open call, and the list said "There are no such calls" for about a minute, with no warning. With 190 calls in the west, the row was there within 10 s.

**Cause,** from reading the code. `fetchCalls` in `callspage.js` keeps the first page while `status.urgent` is unchanged. That is a digest of the region's 200 most urgent calls, whatever the token.

**Fix.** A district's page goes by the list's version, as a filtered page does.

**Test.** `board.TestADistrictsListHasEachCallThatItCounts`.
