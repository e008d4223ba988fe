# A revision said that an undone ruling holds again

- **Found by** the torture, on seed 81002.
- **It showed** so: A partial ranking brought a resolved event back, and the ruling was then undone. Minutes later a revision that lacked the new people's cloudlets announced "holds again".
- **Cause:** Any ranking from the return's epoch on could end its trial, by the rulings of its own epoch.
- **Fix:** Only a ranking of the newest epoch does.
- **Test:** `rulings.TestARevisionThatLacksTheNewPeopleEndsNoTrial`.
- **Cost:** None.
