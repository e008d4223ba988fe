# Two shelters' calls were taken for one that was carried

- **Found by** a model tester of the clients.
- **It showed** so: Line 1 of two shelters' logs said "Chest pain, needs ambulance", of two patients. Each was imported at its own cloudlet, and the second reached no row.
- **Cause:** The hub took any imported call for a copy if another had its ID, sender and words.
- **Fix:** A copy must have the same time too. A call with no sender, contact, address, pin, time of day or long ID of its own is never taken for one.
  At first an address did not count, which doubled a carried shelter's log; a model tester of the fixes found that.
- **Tests:** `alarm.TestOnlyWhatTellsOneReportFromAnotherMakesACallACopy`.
- **Cost:** Such a call shows twice if it is really carried, since nothing tells the two cases apart.
