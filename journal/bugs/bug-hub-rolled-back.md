# A hub from before a restore, or from an image, took part

- **Found by** a model tester of the hubs.
- **It showed** so: An old folder won the election and stopped the cluster. A hub from an image voted, and a confirmed ruling was lost; a lone one gave a
  revision's number twice.
- **Cause:** A restore began the terms again. A witness that was copied with its folder vouched for it.
- **Fix:** A restore keeps the term and notes it. A folder whose log ends by that term is set aside. The witness holds its file's birth time, so a copy knows
  that it is one: it waits for all other hubs, or alone for a cloudlet, and passes over the revision numbers that the original may have given.
- **Tests:** `TestHubs`, "a folder from before a restore is set aside", "a hub put back from an image waits ...", "... gives no revision twice";
  `witness.TestACopyIsKnownAsOneUntilItIsSeededAgain`.
- **Cost:** A folder that is moved to another disk needs every hub up once. A lone one numbers the epochs that it missed from 1000 up.
- An image of the disk's blocks has [its own entry](bug-hub-from-block-image.md).
