# A count of victims under an abbreviation makes no call

**Found by** a model tester, with `count_of_victims_unread --short`. A 2 under "# inj" makes no call, and the import exits with 0.

**Cause.** A number is read for danger only if its column's name is on a list. "Close the gaps that thirty unseen files showed" fixed "Nombre de blessés" and "Persons in water".

**Open.** `importer.TestACountOfVictimsUnderAnUnknownNameMakesACall` has the mark `count-of-victims-unread`.
