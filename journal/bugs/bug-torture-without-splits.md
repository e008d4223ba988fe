# The suite's torture had one hub, five kinds of fault and no split

- **Found by** a model that read the tests.
- **Fix:** One scene has two crowds of pins, 60 m apart. A commander splits it by position and undoes that, by turns. The judge recomputes each half in every ranking,
  revision and answer, follows their IDs and photos, and lets a split wait only for a missing cloudlet. `--once` brings up each kind of fault once.
- **Tests:** `history.TestASplitIsHeldToTheReceipts`, `torture.TestEveryKindOfFault`.
- **Not checked:** splits by name, and that the larger part keeps the ID.
- **Tried and failed:** With the scene in the torture's gazetteer, reports by form fell on either side. They give a landmark and no pin, and the gazetteer put that on the border.
