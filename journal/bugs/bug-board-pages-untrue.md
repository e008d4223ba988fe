# The briefing, Find and an event's page said too little or the wrong thing

- **Found by** a model tester of the board.
- **It showed** so: The printout had no calls. Search results never renewed. Find saved another ranking than it showed. A retired cloudlet's event was "taken back".
- **Cause:** The count was in the header alone. Find cached its nodes, and asked anew for a file. Every sudden loss without a known cause was a withdrawal.
- **Fix:** The briefing has the count. A search is a view like the others. The hub keeps its last 64 answers, which `published_at` fetches. The reason `retired` is new.
- **Tests:** `board.TestTheBriefingCountsTheCalls`, `TestASearchIsRenewedAndOutlastsAFailure`, `TestFindSavesTheRankingThatItShows`, `TestAnEventThatLeftWithARetiredCloudletSaysSo`.
- **Cost:** After a failover, a ranking on demand must be asked for again before it is saved.
