# After a week's cut, a hub takes no token if `settings` was revoked

- **Found by** a model's reading of the week's limit on a cut-off hub's tokens.
- **The ledger's tokens must lapse.** Take two histories. In one, the other hubs revoke a token on the first day of the cut. In the other they do not. The cut-off hub sees the same in both. It promises to refuse the token after a week in the first, so it must in the second. That holds for each token that the ledger knows.
- **The first way in** was what only the machine's keeper can do: put a new `token` in the hub's settings, and restart it (`access.TestANewSettingsTokenOpensAHubWhoseTokensHaveAllLapsed`).
- **That was not enough.** The refusal said only that the token was wrong, the restart ended the site's rankings for a while, and the new token stayed an admin's for good.
- **Fix:** The hub writes a spare token to its folder, which the same keeper can read, and the refusal names the file. It ends with the cut (`access.TestASpareTokenOpensAHubOnlyWhileAllOthersHaveLapsed`).
