# Across machines, `crest status` passed a cloudlet's faults

- **Found by** a model tester, with `status_passes_cloudlets_faults`.
- **It showed** so: The command exited with 0 while a cloudlet refused photos.
- **Cause:** Only the hubs are asked there, and only grave troubles were faults.
- **Fix:** Where a hub speaks for the fleet, held reports, refused photos, a lost mirror and a lost witness are faults too.
- **Test:** `checkup.TestACloudletsFaultFailsTheHubThatSpeaksForIt`.
