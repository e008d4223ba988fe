# Taking a notice down removed a colleague's newer one

- **Found by** a model tester, with `take_down_removes_newer_notice.py`.
- **Cause:** The request named only the sites.
- **Fix:** It names the notice too, by its time, as `replaces`. If a site has another, it gets 409. It is ordered just after that notice, so it also loses to one that is on its way.
- **Test:** `calls.TestTakingANoticeDownLeavesANewerOne`.
