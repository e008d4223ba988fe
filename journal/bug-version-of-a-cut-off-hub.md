# A cut-off hub's version closed an unseen message at another hub

- **Found by** reading the fix of [`minority_seen_closes_unseen_plea`](bug-minority-seen-closes-unseen-plea.md).
- **Cause:** Both sides count their own messages and decisions, and reach the same number.
- **Fix:** While any hub is out of reach or has something to pass on, a hub takes a version only from a token that has read the row, or a list, there since the row's last news.
- **Test:** `outage.TestAVersionOfACutOffHubClosesNoUnseenMessageAtAnother`.
- **Cost:** After a failover, a client that has not read again can get a needless 409, after up to 1 s.
- **What is left:** If that token has read a list at this hub too, its request is the same as that of a client who saw the new message. People who share a token are so protected less.
- **Rejected:** Versions that jump while a hub is alone. Programs page through a history by them.
- **Test of what is left:** `hub.TestAColleaguesListLetsNoVersionOfACutOffHubCloseAnUnseenMessage`, marked as open. In its control, the colleague has another token.
