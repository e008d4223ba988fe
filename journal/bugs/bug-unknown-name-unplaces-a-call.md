# A harmless cell keeps an imported call off its house

- **Found by** a model tester, in [the second blind test](../import-blind-test.md).
- **It showed** so: in 7 of 30 files no call got its house. Their addresses had no town, and each row had a cell such as `Channel: Android`, `Reported By: Tom Nguyen` or `Completion time: 46396.49`.
- **Cause:** Any unknown cell that looks like a name or a postcode may be the call's town, which the address book lacks.
- **Fix:** A number that is not whole is no postcode. A second tester met the same in 7 of 27 files (`name_unplaces_call`), so columns that are named for a person or a program's setting are now skipped. That list errs on the safe side.
- **Open:** other names. `Handset: Android` and `Muni: Pellam` are both an unknown name under an unknown label, and the second must unplace the call. A list of labels for towns is what misplaced calls before. The call keeps its address in words, and `ignore` in the mapping places it.
- **Test:** `streets.TestACellThatIsNoTownLeavesACallOnItsHouse`, which fails without the fix. Its mark is `unknown-name-unplaces-a-call`.
- **Cost:** None.
