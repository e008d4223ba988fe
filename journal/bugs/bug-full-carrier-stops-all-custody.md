# One carrier's full disk kept all carried reports from counting

- **Found by** a model tester, on real processes.
- **It showed** so: With one carrier's disk full, reports that were imported at another, healthy cloudlet counted in none of 15 rankings.
- **Cause:** The desk settled nothing unless every carrier had made its copies ready.
- **Fix:** Copies that a carrier cannot make ready count as if it did not hold them, and the desk decides again. So another holder gets them, and no other run waits. The carrier is asked again after the next ranking.
- **Test:** `custody.TestACarrierThatCannotMakeCopiesReadyHoldsUpNoOther`. In the tester's story they count after one epoch.
- **Cost:** A carrier that hangs still delays each decision by 30 s.
