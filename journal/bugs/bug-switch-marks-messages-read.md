# A switch marked unread messages as read

**Found by.** A model tester of the hubs, on real processes with no fault.

**How it showed.** A caller with a boat wrote that her son was not breathing. A program added a note without `seen`, which rightly left that unread. After `--carry` the scene had no news, and the crew's "rescued" closed it.

**Cause.** A switch puts each decision together again from the index, and left out that its maker had named no version. Cut-off sites get decisions from the same function.

**Fix.** That function keeps it.

**Test.** `calls.TestEachRowThatIsNotClosedIsTheSameAfterASwitch` now also makes a program's notes and tickets, and compares whether each row needs a commander. It then failed without the fix.

**Not chosen.** The switch's own check could compare that too. A difference would then refuse the switch in a storm, and restores may give one rightly.
