# A hub whose peers had been replaced never rejoined

- **Found by** a model tester, with `members/returning_hub_knows_nobody`.
- **It showed** so: The hub lost its witness, waited for the removed hubs, and advised `hubs recover`. That succeeded beside the running majority.
- **Cause:** As in [the founder's case](bug-founder-runs-alone-again.md). Also, `recover` asked only the hubs that it knew.
- **Fix:** The folder's copy of the roster brings the hub back. If the folder is old too, the running hubs still poll it. So `recover` listens for 3 s, and refuses if a caller shows a key that its roster has never had. The waiting hub's log then asks for its current settings.
- **Test:** `hubs.TestAHubThatLosesItsWitnessFindsHubsThatItsSettingsLack`.
- **Cost:** `recover` takes 3 s longer. Whoever can reach the port for hubs can hold it up, and the refusal names their address.
