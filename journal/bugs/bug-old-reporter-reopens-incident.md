# An earlier reporter reopens an incident

**Found by** a model tester, with `old_reporter_reopens_incident`.

**Steps.** With a window of 6, have two people report a fire, and close its incident. One repeats the report in every epoch, and the other once, after eight.

**How it showed.** The incident reopened, though nobody new had reported. It stayed closed before "Tell new reporters from visitors, and reopen incidents for them and for revisions".

**Cause,** from reading the code. `judge.noteHistory` knows only the people who have a report in the window.

**Fix.** [Cloudlets search their logs](bug-missed-newcomers-leave-incident-closed.md), back to a window before the event was first ranked. The script is right.

**Test:** `outage.TestAReporterWhoWasSilentForAWindowReopensNoIncident`.
