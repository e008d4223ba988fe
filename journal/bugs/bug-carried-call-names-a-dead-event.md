# A carried call named an event that had stayed behind

**Found by.** A model tester of the connectors, on real processes with no fault.

**How it showed.** A caller was trapped at a fire, E-1. After `--carry` the fire went on as E-2. Her row still said E-1, and the fire's list of calls lacked her.

**Cause.** A call was to be matched anew if its event could not be resolved. But a switch keeps the last ID, so every earlier one resolves, to itself. That branch never ran, and had no test.

**Fix.** One function gives the present ID for both the row and the filter. It gives none for an ID of an ended operation that the catalog lacks. The call is then matched like one that came before its event was known.

**Test.** `outage.TestACarriedCallIsListedUnderItsEventOfTheNextOperation`, which failed before.

**Left.** As with any call, only a row of the last hour is matched. An older one names no event.
