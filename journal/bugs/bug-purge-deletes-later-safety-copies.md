# After any purge, each restore's safety copy was deleted

- **Found by** two model testers.
- **Cause:** Every start deleted each `replaced-` folder that was newer than a purged operation's beginning.
- **Considered:** An upper bound at the purge's time. It fails for a hub that was away, and for a restored backup that still holds the operation. Asking the folder's own ledger fails when that is damaged, which is why one restores.
- **Fix:** A hub's folder has a file `erased`, which lists the purges that it has carried out, and is set aside with the rest. A folder stays if it lists them all.
- **Test:** `recovery.TestAPurgeDeletesOnlyTheFoldersThatMayHoldItsOperation`.
- **Left:** A folder that holds the purged operation goes whole, with whatever else it holds.
