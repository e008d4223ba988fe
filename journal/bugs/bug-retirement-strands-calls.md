# Retiring a cloudlet stranded the calls that waited there

- **Found by** a model tester, in plain use. Of 400 calls on a thin link, 203 never came. The count of waiting calls fell to 0, and no trouble was listed.
- **Cause:** The link was closed as soon as the cloudlet's last epoch was ranked.
- **Considered:** Refusing the retirement. A cloudlet that is gone for good must still be retired, and possible pleas would wait until somebody had read them all.
- **Fix:** For a week, a retired cloudlet keeps its link while the hubs know that calls or possible pleas wait there. The leader asks for those texts itself. The board goes on counting both. A revoked cloudlet is shut out at once, as before.
- **That was not enough.** A second tester restarted the hub or the cloudlet after the retirement, and 141 to 174 calls never came. The count of waiting calls is 0 on each new link, until the cloudlet has noticed that they wait. Now the link ends only once it has lasted an epoch and 15 s with none waiting, and a new leader first admits every cloudlet that was retired within the week.
- **Cost:** Such a cloudlet links for a while after each change of leader. It counts in no ranking.
- **Test:** `outage.TestARetiredCloudletStillSendsTheCallsAndPossiblePleasThatWaitThere`.
- **Left:** Calls that it takes after its link has ended come only after a change of leader within that week, or by its bundle or export.
