# A plea from a numbered building became part of a crowd's count

- **Found by** a model tester, as a lead without a script: "2 people trapped in building 7".
- **Cause:** Any number passed for a count of people, which any bystander may give.
- **Fix:** A call's numbers must add up to no more than the people that it tells of. Otherwise it gets its own row.
- **Test:** `alarm.TestAPleaThatSaysMoreThanAnyWitnessCouldKeepsItsRowAtTheScene`.
- **Cost:** A bystander who gives a total and a part of it can get a row too.
