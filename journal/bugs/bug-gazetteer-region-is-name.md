# Towns were loaded under the names of their regions

- **Found by** a model tester of imports.
- **It showed** so: "city,lat,lng,country,admin_name" listed parishes.
- **Cause:** Any column that ends in "name" outranked the town.
- **Fix:** Beside a town's column, one that names only a region is passed over.
- **Tests:** `rules.TestATownIsNotNamedForItsRegion`.
- **Cost:** None known.
