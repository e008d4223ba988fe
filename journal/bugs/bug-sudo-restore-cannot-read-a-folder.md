# The guide's restore failed with "permission denied"

- **Found by** a model tester, who ran the real `install` in a scratch root and followed the guide.
- **Steps:** `crest backup backups/`, and then `sudo crest restore backups/ --config /var/lib/crest/hub.json`.
- **Cause:** [The restore becomes the hub's user](bug-restore-restores-nothing.md), who cannot read a private backup. It opened the backup first, which was enough while a backup was one file. A folder's members were opened later, by name. The test used a file.
- **Fix:** Under root, the restore opens every member before it changes its user.
- **Test:** `TestDeployments`, "a restore goes where the hub will read it".
- **Cost:** One open file for each member.
