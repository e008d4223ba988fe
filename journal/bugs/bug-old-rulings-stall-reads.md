# Old rulings made reads quadratic

- **Found by** a model tester (`old_rulings_stall_the_board`).
- **It showed** so: With 2,500 resolved events, a search took 26 CPU-s, and the list of calls waited 13 s behind two of them. `/v1/calls.geojson` took 40 CPU-s, and `/v1/events` did not answer in 120 s.
- **Cause:** `Catalog.Resolve`, `Closing` and `Describe` built the overlay of all orders, and readers called them for each row. The reason why an event is not ranked also listed the lapsed rulings each time, and that searched all orders for each ruling. The search alone had been mended by asking later, which is why the script already passed.
- **Fix:** The ledger hands its readers a catalog that keeps its overlay (`Catalog.ForReading`), so no caller has to remember. `Ledger.Force` says once for each step and ruling which rulings are in force or have lapsed.
- **Not chosen:** A cache inside every catalog. Learning copies catalogs and changes them in place, so a stale overlay would give wrong events. The kept overlay names its own catalog, and a copy builds its own.
- **Test:** `ledger.TestAQuestionAboutOneEventCostsNothingForEachOldRuling`.
- **Cost:** None. Recording a ruling still takes time for each earlier one.
