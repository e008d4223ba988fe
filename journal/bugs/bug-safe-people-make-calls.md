# People who were safe or only delayed made calls

- **Found by** a model tester of the fixes, on two new rules for pleas.
- **It showed** so: "We have been rescued. Tell my mom I love her", "Road is closed so I won't make it" and "Stuck at work because Main Street is flooded" were calls.
  "Trapped in traffic fire is all around" no longer was.
- **Causes:** A farewell counted whatever else was said. Any word of flood made "stuck" a plea, and "traffic" outweighed a fire.
- **Fix:** A farewell is no call if its sender says, with no doubt, that they are safe. "Stuck" needs rising water. "Trapped in traffic" is a call beside a flood or a fire.
- **Tests:** `feature.TestLoveFromSomebodyWhoIsSafeIsNoCall`, `TestAPleaWithoutASubjectIsACallAtAnyPlace`.
- **Cost:** "I'm fine, tell my wife I love her" is no call, even from one who is not fine.
