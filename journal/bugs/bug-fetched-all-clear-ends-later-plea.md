# A fetched all-clear ended a later plea

- **Found by** a model tester, with `fetched_all_clear_ends_later_plea.py`, in [the fix for missed texts](bug-twilio-gives-up-texts.md).
- **It showed** so: A missed "We are safe now" was saved after the plea that followed it. The event left the ranking, and those words became the row's `latest_text`.
- **Cause:** The count compares the times of two texts, and Twilio's webhook gave none.
- **Fix:** Such a text has the time of its arrival. A fetched text is dated before its sender's later ones, whatever the two clocks say. Good news that a plea has overtaken is in the row's history, but is not its latest text.
- **Tests:** `sms.TestAMissedMessageIsDatedBeforeItsSendersNext`, and `alarm.TestGoodNewsThatAPleaOvertookIsNotItsRowsLatestText`.
- **Later:** A plea that an earlier release saved has no time, so it was still ended. Now no all-clear with a time ends a text without one. The time of saving cannot stand in, since it may be filled in after the vote was read.
  The price is that such a plea stays ranked until it fades. Test: `tally.TestAFetchedDenialEndsNoReportThatWasSavedAfterItWasSent`.
