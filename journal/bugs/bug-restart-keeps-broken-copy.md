# A restart keeps the copy of a correction that broke off

**Found by** a model tester, with `restart_keeps_broken_copy`, in a browser.

**Steps.** Send the form, go back, mend the words, add a photo and send it over a line that breaks. Restart the cloudlet. Send it again as a correction, and then take the report back.

**How it showed.** The event was still ranked, with one reporter. Without the restart it was gone.

**Cause,** from reading the code. `withdrawBranch` takes back only a copy that `desk.brokenOff` holds, and that is only in memory. [The first fix](bug-broken-resend-outlives-withdrawal.md) explains the copy.

**Fix.** That a form broke off is in its note, on disk, before its report is saved.

**Cost.** Up to two more synced writes for a post that breaks off.

**Test:** `intake.TestACorrectionThatBrokeOffBeforeARestartLeavesNoSecondReport`.
