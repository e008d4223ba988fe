# A carried report went on counting after its withdrawal

- **Found by** the torture with every fault, at seed 3, in 2 s epochs.
- **It showed** so: three rankings gave an event 6 reporters where the receipts give 5, and two reports too many.
- **Cause:** A carried copy that has faded before its carrier may count it is saved again. That copy began a chain of its own, and only a family that already had a correction was told of it. A first correction then ended the old copy's chain, and the new one stood.
- **A wrong first guess** was a restart between the two. None was needed.
- **Fix:** The new copy continues the old one's chain, as every other repeat does.
- **Test:** `carrier.TestAWithdrawalEndsACopyThatWasSavedAgain`.
- **Cost:** None.
