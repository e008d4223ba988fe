# An all-clear about one man marked his trapped family

A model tester found it with `pleas/all_clear_by_name_marks_trapped_family`. "Joe Smith was found" marked a row that also had "We are trapped".

**Cause.** The cloudlet chose the pleas that a message might be about, and sent one verdict. The hub chose the row by other rules, and applied the verdict to all of it.

**Fix.** An all-clear lists the keys of the calls that it ends (`Call.Ends`). The hub marks a row only if every standing call of the row is listed. An entry of an earlier release has no list, and keeps its meaning. The first attempt forgot that an upgraded hub keeps old calls under other keys; `TestAnUpgradeReadsTheLastHoursWordsAgain` caught that.

**Test.** `TestConversationsEndAlikeByLinkRestartCutAndCarrier`.

**Cost.** An all-clear takes 1 byte more, and 8 for each call that it ends. A plea that was sent over 16 times is no longer marked by words alone.
