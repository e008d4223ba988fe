# A gazetteer was sent again to a cloudlet that held it

- **Found by** a model tester of the operator's tools, twice.
- **It showed** so: A cloudlet that missed one `add-place` was sent 296 KB. After a restore that lost two, no cloudlet was counted until the whole file had crossed its link.
- **Cause:** An update started only from a vocabulary that the hub had indexed, and from nothing if the hub knew neither of the cloudlet's.
- **Fix:** It starts from the one that was last in force, indexed or not. A Hello also gives the digest of each vocabulary without its rulings, and an update can start from that.
- **Tests:** `rounds.TestACloudletThatMissedARulingIsSentOnlyThat`, `TestHubsThatLostRulingsDoNotSendTheGazetteerAgain`.
- **Cost:** 16 bytes in a Hello. A cloudlet that returns with an old vocabulary is counted only once the hub has indexed that.
- **Still open:** a cloudlet that has lost its gazetteer, and has no mirror, is counted by the first rules until the file has come again, so an event can split (`TestACloudletThatLostItsGazetteerIsNotCountedWithoutIt`). Leaving it out would hide all of its reports for hours, and after an upgrade from e62e221 the whole fleet's.
