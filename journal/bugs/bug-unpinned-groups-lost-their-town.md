# Unpinned groups lost their town, and fused

- **Found by** a model, which scored generated storms against 2a105fa. It was never released.
- **It showed** so: More events were fused, above all in the evacuated and highland worlds.
- **Cause:** "Weigh a group across borders in each district that could be its home" stopped placing an unpinned group among its cloudlets. That was right for districts.
  But fringes and pieces used the same function to tell towns apart.
- **Fix:** Districts use `position`, and the others `whereabouts`, as it was.
- **Wrong guesses:** The new reader, and the changes to learning in "Take up the fixes, tests, journal and manual of 4b8de7cf". Taking out either fused more.
- **Test:** `TestUnpinnedNamesakesAtFarCloudletsAreTwoRows`, in `test/events`. Five or six such reports had [another cause](bug-few-unpinned-join-a-namesake.md).
- **Scores**, with the fixes for [evacuees](bug-evacuees-fuse-a-towns-events.md) and [streets](bug-flood-along-streets.md). They are of 11 worlds, each with seeds 53201 to 53204, 20 cloudlets, 20 minutes, and 3,000 or 15,000 reports an hour.

  | | 2a105fa | Before | Those two fixes | All three |
  |---|---|---|---|---|
  | Shown once, of 25 | 20.83 | 20.80 | 20.81 | 21.01 |
  | Fused | 1.74 | 1.89 | 1.86 | 1.61 |
  | F1 | 0.915 | 0.913 | 0.913 | 0.917 |
  | Needless changes an hour | 5.5 | 5.9 | 5.9 | 5.5 |
  | Top-3 events absent | 0 | 0 | 0 | 0 |

  The worst seed is `evacuated` 53201, with 11.75 shown once, against 12.00 for 2a105fa and 10.50 before. The greatest loss against 2a105fa is 0.75, in `nicknames` 53201 and `reserve` 53204.
  Against the code before, it is 0.50, in `template` 53203.
- Two other seeds lacked a top-3 event, through [touching floods](bug-touching-floods-fuse.md) and [casualties beside a lack](bug-casualties-titled-by-a-lack.md).
