# Two houses had one address

**Found by.** A model tester of the connectors.

**How it showed.** "Av. Juárez 120 Oriente" and "120 Poniente" were one event and one call. So were "120 LA-23" and "980 LA-23".

**Cause.** A direction was read only beside the street's name, and a coded route was no street.

**Fix.** `readSide` and `routeCode` read them.

**Test.** `feature.TestHousesDifferByCompassAndByNumberOnARoute`.

**Cost.** A house on "LA-23" does not count by name toward an event called "LA-23".

**Tried and failed.** Nothing.
