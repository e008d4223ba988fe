# A plea from a numbered building became part of a crowd's count

- **Found by** a model tester, as a lead without a script: "2 people trapped in building 7".
- **Cause:** Any number passed for a count of people, which any bystander may give.
- **Fix:** A number after a word for a building gives the call its own row. Counting only numbers of people was tried first, and gave a row to each "911 is busy".
- **Test:** `alarm.TestAPleaThatSaysMoreThanAnyWitnessCouldKeepsItsRowAtTheScene`.
- **Cost:** A row for each bystander who gives the building's number.
