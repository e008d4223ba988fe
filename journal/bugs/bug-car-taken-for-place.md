# A make of car was a place

- **Found by** a model tester of the clients.
- **It showed** so: "Trapped in Toyota Camry" named a place, which strangers in like cars shared.
- **Cause:** Capitals after "in" mark a name.
- **Fix:** A run with a common make and no facility, that somebody is in or owns, is no name.
- **Test:** `feature.TestAVehicleIsNoPlace`.
- **Cost:** An unlisted town called Ford is lost after "in". A model without its make is still a name.
