# A gazetteer spent a link's daily cap

- **Found by** a model tester of the operator's tools.
- **It showed** so: After one `rule load`, calls stopped and the cloudlet was missing for a day.
- **Cause:** Parcels travel as ranking messages, and were paced only by the epoch's budget.
- **Fix:** An update of more than one parcel stops at half of the cap, as photos do.
- **Tests:** `rounds.TestAGazetteerLeavesHalfOfADailyCap`.
- **Cost:** A large file takes days on such a link, and does not arrive while other traffic takes half of the cap.
