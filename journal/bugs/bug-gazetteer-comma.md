# An alias with a comma became two

- **Found by** the model that led the fixes, as a lead.
- **It showed** so: "St Mary, Belle Rive" made the town's name an alias of the church, if no row had `|` or `;`.
- **Cause:** The fix for [aliases parted by commas](bug-gazetteer-misread.md) took every such comma for a separator.
- **Fix:** The file is refused, with the remedy. Only GeoNames' column `alternatenames` is known to be parted by commas.
- **Tests:** `rules.TestAliasesThatOnlyCommasMayPartAreRefused`.
- **Cost:** Such a file needs one `|`, also if 62bce8a loaded it. Rules that a cluster holds are not read from it again.
