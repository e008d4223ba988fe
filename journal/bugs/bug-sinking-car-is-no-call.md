# A sinking car or boat was no call

- **Found by** the model fixer `pages`, on real processes.
- **It showed** so: "Our car is sinking" was a vote and no call, unless it also said who was inside.
- **Cause:** The training messages have boats that sink at their moorings, so the model wants a word for a person.
- **Fix:** A report that a car or a boat is sinking or floating away now is a call, unless it is called empty (`feature/plea.go`).
- **Test:** `feature.TestASinkingVehicleIsACall`.
- **Cost:** A boat that sinks with nobody aboard makes a call too.
