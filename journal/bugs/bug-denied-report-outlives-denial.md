# Imported reports outlived their senders' denials

**Found by** a model tester, with `denied_report_outlives_denial`.

**Steps.** Use epochs of 3 s and a window of 6.

1. Save 20 phones' reports of a fire at p0, and export them.
2. Empty p0's folder, start it, and accept the loss. Have the same phones deny the fire there.
3. Two epochs later, import the export at p0.

**How it showed.** The fire was absent for six epochs, and then had 20 reporters in two complete rankings. If the import comes before the denials, it never shows.

**Cause,** from reading the code. The tally orders a sender's messages by their first saves, but ages them by the log. So a denial fades before the older report that it ended.

**Fix.** When a report is imported or renewed behind its sender's later denial, the cloudlet saves that denial again. The count is unchanged, and each log still explains it.

**Test.** `carrier.TestACarriedReportFadesNoLaterThanItsDenial` carries reports and denials in any order. It replaces a marked test of the tally, whose log an import no longer leaves.

**Cost.** An import reads the log once from where its oldest report belongs. The denial counts as `disputed` for longer.
A bare "false alarm" takes its meaning from the message before it, and was not tried.
