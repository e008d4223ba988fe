# A replaced key's file dialled only a removed hub

- **Found by** a model tester, with `replaced_key_dials_removed_hub`.
- **It showed** so: After the hub was replaced, `crest enrol --replace` without `--dir` stranded the cloudlet.
- **Cause:** The new file had the present hubs' keys and the earlier file's addresses.
- **Fix:** If the hubs have changed, the file gets their addresses too.
- **Tests:** `hubs.TestAReplacedKeysFileDialsTheHubsThatThereAreNow`.
- **Cost:** None.
