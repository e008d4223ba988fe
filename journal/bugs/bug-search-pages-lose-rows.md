# Pages of a search lost and repeated calls

**Found by.** A model tester of the connectors. Release 21001be6 has the same code.

**How it showed.** Of 400 acknowledged calls on one street, among 1,500, `/v1/calls?q=pecan&limit=50` gave 200 and ended. With the default limit it gave 200 of them twice. Nothing changed meanwhile.

**Cause.** A search finds the spans of turns that may match, and keeps them for its page. The walk through a line reversed them in place. So every second line was walked oldest first, and the next page went on in the other order.
The property test of queries had no gap between its matches, and so only one span. Its decided rows were also all neighbours.

**Fix.** The walk goes backward through the spans, and leaves them alone.

**Test.** `calls.TestAnyQueryGivesWhatFilteringAndSortingAllRowsWould` now has a sieve in the middle that searches pass over, and decides on rows from all over. It then failed without the fix.

**Cost.** None.
