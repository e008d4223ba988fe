# A test of the Haiti file failed now and then

- **Found by** a model, when `importer.TestHaitiAndHoustonThroughARealCluster` failed once under load. It then failed in 2 of 24 runs.
- **It showed** so: No row of the top 25 had food for its main kind.
- **Cause:** The test was wrong. Most of Haiti's reports ask for both food and water, and a row keeps the kind that led when it was founded. So its title depends on where the epochs cut the import.
  `crest rank` gave the same in 2 of 24 random cuts. Every cut had 13 to 18 rows with food among their kinds, and none to four that it titled.
- **Fix:** The cluster must show eight rows in Haiti with food among their kinds. The old check is made of the file in one epoch, where no clock has a part.
