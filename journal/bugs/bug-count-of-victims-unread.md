# A count of victims under an abbreviation makes no call

**Found by** a model tester, with `count_of_victims_unread --short`. A 2 under "# inj" makes no call, and the import exits with 0.

**Cause.** A number is read for danger only if its column's name is on a list. "Close the gaps that thirty unseen files showed" fixed "Nombre de blessés" and "Persons in water".

**Fix.** In a column of small counts, a word of the name counts if it is a word for victims cut short, or without its vowels (`isShortForVictims`). "Missing" and "dead" are left out, since "mis" and "dea" begin other words.

**Test.** `importer.TestACountOfVictimsUnderAnUnknownNameMakesACall`.

**Cost.** None that shows.
