# After one failed write a lone hub took no calls until its next ranking

- **Found by** a model tester of the clients.
- **It showed** so: Calls waited for up to an epoch.
- **Cause:** The ledger takes no command until it is opened again, and only a failed ranking ended the hub.
- **Fix:** The hub exits as soon as its disks take writes again.
- **Tests:** `hub.TestAHubStopsAsSoonAsItsDiskIsWellAfterAFailedWrite`.
- **Cost:** One restart, as before.
- **Tried or rejected:** Exiting at once: the budgets could not be saved, and the next start was silent for an epoch.
