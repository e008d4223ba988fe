# The judge took a plea that kin show for a second call

- **Found by** the torture, with seed 47008.
- **It showed** so: Eight of about 3,000 ticked calls were each in two rows of their phone, which broke `called`.
- **Cause,** from a hub's index: Each phone had called twice from one named place, without a pin, in other words, and only once with a contact. Such rows are kin. Each of the eight was filed in one row, and shown in the other as `filed_elsewhere`. The judge did not read that mark.
- **Wrong guess:** That the calls had pins, and so could be no kin. One scene in nine has none.
- **Fix,** in the judge: A call must still be filed exactly once. Another row may show it once, if it is marked, has the same device, names no other place, and they do not both have a pin.
- **Tests:** `history.TestOnlyKinMayShowACallThatIsFiledElsewhere`, and `calls.TestAPleaInTwoRowsOfOneNamedPlaceIsFiledAndCountedOnce` for crest's side, which did not change. A small cluster with one phone for each such place gave one marked plea, which the judge accepted. Seed 47008 has not run again.
- **Not covered:** The judge is stricter than the manual in two ways that no run has shown. It refuses two rough pins as kin, and a row that shows two ticked pleas, even if both are marked.
- **Cost:** None to crest.
