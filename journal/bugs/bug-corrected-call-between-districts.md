# A corrected call was listed in one district, and decided in another

- **Found by** a model tester, with `corrected_call_between_districts`. The call had no position, and was corrected at another district's cloudlet.
- **Cause:** Lists went by the first message's cloudlet, and the guard by the correction's.
- **Fix:** Both go by the first.
- **Test:** `api.TestTheDistrictThatListsACorrectedCallMayDecideOnIt`.
- **Cost:** None.
