# Good news of an unheard boot passed for newer than a later plea

- **Found by** a model tester of the operator's tools.
- **It showed** so: A family called and was rescued at a cloudlet without a link, which was then switched off. They called again at another. When the first came back, the new row's `latest_text` was the rescue.
- **Cause:** The news was compared only with the row's newest word, which was the same boot's call, and never with a row's first.
- **Fix:** It gives way if the row has any standing words from another cloudlet.
- **Tests:** `alarm.TestGoodNewsWithoutASureTimeGivesWayToAnotherCloudlet`.
- **Cost:** True good news from such a boot is only in the history, if the call was made elsewhere.
