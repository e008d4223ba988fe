# A plea that overtook the call it corrects marked that all clear

- **Found by** a model tester of the clients.
- **It showed** so: "We are trapped on the roof now" arrived before the call that it corrects. That call's row, the only one with the address and the phone, was marked all clear.
- **Cause:** The plea had its own row, so it travelled again only as a word that the call was replaced.
- **Fix:** It travels again as a later word, which keeps the row open and corrects its place. A harmless original that a first call has overtaken is not sent.
- **Tests:** `alarm.TestAPleaThatOvertookWhatItCorrectsEndsNothing`. A case of `TestWhatFindsACallerIsOnARow` had required the mark.
- **Cost:** Two open rows, which `same_sender` ties.
