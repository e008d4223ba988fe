# District files and gazetteers were misread in silence

**Found by** a model tester: `files/districts_become_one`, `files/gazetteer_misread`.

**How it showed.** Three fire districts with one parish code became one. Aliases were lost, and schools were named after their district.

**Cause.** Features without a name were joined by their id alone. A gazetteer had one separator and one column of aliases, and any column that ended in "name" could name its places.

**Fix.** Nameless features with one id are refused if another property differs. Each cell has its own separator, and all columns of aliases count. A region's column names the places only if no unknown column could.

**Tests.** `TestDistrictsThatShareOnlyACodeAreRefused`, `TestAGazetteerLosesNoAliasAndNoName`.

**Cost.** Such files need a column renamed.
