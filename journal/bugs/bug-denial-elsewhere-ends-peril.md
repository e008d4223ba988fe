# A denial at one place ended a peril at another

- **Found by** the model fixer `groups`, in a fault run's check of exact scores.
- **It showed** so: "No ambulance needed at Fenguljom" ended its sender's "Ambulance needed at Borquoquo", once both places were one event.
- **Cause:** Good news of people ignored its place, since the rescued have moved.
- **Fix:** That holds only for news that says whom it is about. News of everyone, or of nobody, is of its own place.
- **Test:** `feature.TestADenialAtAnotherPlaceEndsNoPeril`.
- **Cost:** "Everyone is safe at Egret School" no longer ends a report that named another place.
