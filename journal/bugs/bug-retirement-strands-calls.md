# Retiring a cloudlet stranded the calls that waited there

- **Found by** a model tester, in plain use. Of 400 calls on a thin link, 203 never came. The count of waiting calls fell to 0, and no trouble was listed.
- **Cause:** The link was closed as soon as the cloudlet's last epoch was ranked.
- **Considered:** Refusing the retirement. A cloudlet that is gone for good must still be retired, and possible pleas would wait until somebody had read them all.
- **Fix:** For a week, a retired cloudlet keeps its link while the hubs know that calls or possible pleas wait there. The leader asks for those texts itself. The board goes on counting both. A revoked cloudlet is shut out at once, as before.
- **Test:** `outage.TestARetiredCloudletStillSendsTheCallsAndPossiblePleasThatWaitThere`.
- **Left:** Calls that a cut-off cloudlet took unknown to the hubs come only by its bundle or export.
