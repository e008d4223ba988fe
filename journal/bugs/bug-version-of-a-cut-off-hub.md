# A cut-off hub's version closed an unseen message at another hub

- **Found by** reading the fix of [`minority_seen_closes_unseen_plea`](bug-minority-seen-closes-unseen-plea.md).
- **Cause:** Both sides count their own messages and decisions, and reach the same number.
- **Fix:** A row says in `version_of` which journal its version counts in, and the board sends that back as `seen_of`. Any other node refuses the version if the row has had news, whoever shares the token, and even if the first node has been removed.
- **For programs without `seen_of`:** While any hub is away, a hub takes a version only from a token and an address that have read the row, or a list, there since the row's last news. A hub that works by itself now does the same.
- **Tests:** `hub.TestAColleaguesListLetsNoVersionOfACutOffHubCloseAnUnseenMessage`, and `outage.TestAVersionOfACutOffHubClosesNoUnseenMessageAtAnother`.
- **Cost:** A client that changes sides, and has not read again, can get a needless 409. A provisional row has 30 bytes more.
- **Rejected:** Versions that jump while a hub is alone. Programs page through a history by them, and count with them.

## What cannot be told apart

`version-without-seen-of`: Two programs share a token and an address, and omit `seen_of`. One reads version 2 at a cut-off hub, and the other reads another version 2 here. A closing with `"seen": 2` is the same bytes from either. It must be taken from the second, or no such program could close a call while a hub is away.
