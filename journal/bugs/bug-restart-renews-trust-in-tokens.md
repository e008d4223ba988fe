# Each start gave a cut-off hub's tokens another week

- **Found by** a model's reading of the documented limits.
- **It showed** so: A cut-off hub that restarted each week took a revoked token for ever.
- **Cause:** The week ran from the start of the process.
- **Fix:** Until the hub has been in touch, it runs from the hub's last ranking.
- **Test:** `hub.TestARestartDoesNotRenewACutOffHubsTrustInTokens`.
- **Cost:** A hub that starts cut off, with a wall clock a week ahead, takes only the token in its settings.
- **Left:** Within the week, a cut-off hub cannot tell whether a token was revoked. A cloudlet's own board does not know of hidden photos.
