# A mirror stayed on the old release unlisted

- **Found by** a model tester, with `upkeep/mirror_left_behind_unlisted`.
- **It showed** so: It refused the release for lack of room, and nothing at the hubs named it.
- **Cause:** Its cloudlet only logged the refusal.
- **Fix:** The cloudlet tells of the trouble `mirror-behind`, and `crest upgrade` no longer speaks for the mirrors.
- **Test:** `hubs.TestAMirrorThatRefusesTheReleaseIsListed`.
- **Cost:** None.
