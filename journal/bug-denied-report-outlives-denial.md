# Imported reports outlived their senders' denials

**Found by** a model tester, with `denied_report_outlives_denial`.

**Steps.** Use epochs of 3 s and a window of 6.

1. Save 20 phones' reports of a fire at p0, and export them.
2. Empty p0's folder, start it, and accept the loss. Have the same phones deny the fire there.
3. Two epochs later, import the export at p0.

**How it showed.** The fire was absent for six epochs, and then had 20 reporters in two complete rankings. If the import comes before the denials, it never shows.

**Cause,** from reading the code. The tally orders a sender's messages by their first saves, but ages them by the log. So a denial fades before the older report that it ended.

**Open.** It has no fix or Go test yet.

**Open, and not attempted.** `TestACarriedReportStaysEndedOnceItsDenialHasFaded` is marked. A fix must let the count read denials from before the window, or age a carried report by its first save. Meanwhile the danger stands, which is the safer error.
