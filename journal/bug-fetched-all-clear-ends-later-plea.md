# An all-clear from Twilio's log ends a later plea's vote

**Found by** a model tester, with `fetched_all_clear_ends_later_plea` and a stand-in for Twilio. It is open.

**Steps.** Text "We are trapped at 12 Elm Street", "We are safe now" and "We are trapped again at 12 Elm Street". Lose the second message's webhook, and wait three minutes for the cloudlet to fetch it.

**How it showed.** The event left the ranking, and the row's `latest_text` was the all-clear. The row kept its urgency, and was not marked `all_clear`. With no webhook lost, the event stays.

**Cause,** from reading the code. A text from the webhook has no time. The tally compares texts' times only if the plea has one, and otherwise goes by their arrival.

**Test:** `tally.TestAFetchedDenialEndsNoReportThatWasSavedAfterItWasSent`. A fix that gives the webhook's texts a time needs a test in `sms` instead.
