# Past rankings lost photos in an upgrade

- **Found by** a model tester of upgrades, at a068aee3.
- **It shows so:** After an upgrade from 62bce8a, past rankings showed one of a merged event's three photos, in 2 of 2 runs. Restoring the old backup did not bring them back. There was no control.
- **Cause:** Not traced. The tester suspects `oldGallery.pin`.
- **Open.** No fix was tried, for lack of time.
