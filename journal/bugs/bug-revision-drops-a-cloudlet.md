# A later revision dropped a cloudlet

- **Found by** a model tester of the hubs, from an admitted limit.
- **It showed** so: One cloudlet returned from a long cut after another had stopped. The epoch's newest revision had the first one's 20 reports, and lacked the second's.
- **Cause:** A revision went without any producer that had been missing for 30 s, even if only late.
- **Fix:** It waits, unless that producer is retired or its loss has been accepted. The hub answers for one whose window the ledger shows to be empty, or whose votes it still holds.
- **Tests:** `rounds.TestARevisionWaitsForAProducerUntilItReturnsOrIsRetired`, `TestARevisionKeepsAProducerThatHasGoneIfTheHubHasItsVotes`. The torture's judge requires it too.
- **Cost:** An exact count under a new catalog needs every producer's reports. So at large loads, held-up reports wait for any earlier producer that is away, until it returns or is retired. The backlog shows them, and their calls do not wait. The leader keeps up to 100,000 votes.
- **Tried:** keeping the answers of idle cloudlets too. `TestAWeekOfFlappingLeavesNothingBehind` failed, and the ledger has those already.
