# A call for an ambulance lay at its destination

- **Found by** a model tester of the rulings.
- **It showed** so: "We are at Egret School. My father needs an ambulance to Heron Hospital" was placed at the hospital, and named after it.
- **Cause:** The fix for [the place called fine](bug-placed-at-the-other-place.md) preferred any place in the trouble's clause.
- **Fix:** A place after "to", "reach" or "hacia" is not preferred, unless help is sent there or the trouble moves there. The goal of a journey is dropped if the text says where its people are.
- **Tests:** `feature.TestAReportKeepsItsSceneBesideDenialsAndErrands`, `TestADestinationDoesNotNameTheEvent`.
- **Cost:** "I am at A. Need an ambulance to B" lies at A, as in 62bce8a, though B may be meant. A destination that is the only listed place still gives the position.
- **Checked** against 62bce8a on generated sentences that name two listed places. Each of two sets first showed some 300 that it had placed rightly and this did not, and was used to narrow the rule. A third showed 2 of 400 at first sight.
