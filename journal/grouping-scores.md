# Scores of the fixes to grouping

Each change was scored alone, by `crest-bench score`, on 52 generated storms:

- 11 worlds with seeds 53301 to 53304, at 20 cloudlets, for 20 minutes, with 3,000 or 15,000 reports an hour.
- `highlands` 52103 and `reserve` 52104, which had lacked a leader.
- Six light hours of `gulf`, at 5 cloudlets and 1,500 reports: seeds 7 and 53311 to 53315.

| Means | 2a105fa | Before these fixes | After |
|---|---|---|---|
| Top-3 events absent, in all | 2 | 4 | 0 |
| Shown once, of 25 | 20.81 | 20.75 | 20.79 |
| Fused | 1.67 | 1.61 | 1.60 |
| F1 | 0.915 | 0.913 | 0.916 |
| Needless changes an hour | 5.9 | 5.8 | 5.3 |

The worst seed is `evacuated` 53301, with 10.50 shown once against 11.00 for 2a105fa. The greatest losses against 2a105fa are 1.25 in `highlands` 53301, and 1.17 in the light hour 53311, where neighbours fuse.
These fixes changed none of those three figures, and they are not traced. The light hours were also used to choose among changes.

## With the later fixes

The same method, with seeds 54301 to 54304, eight light hours, and `highlands` 52103 and `reserve` 52104: 54 storms.

| Means | 2a105fa | Before | After |
|---|---|---|---|
| Top-3 events absent, in all | 1 | 0 | 0 |
| Shown once, of 25 | 20.32 | 20.42 | 20.43 |
| Fused | 1.73 | 1.62 | 1.63 |
| F1 | 0.913 | 0.913 | 0.914 |
| Needless changes an hour | 7.4 | 6.8 | 5.6 |

The worst seed is `evacuated` 54302, with 10.0 shown once against 9.5 for 2a105fa. [Giving IDs later](bugs/bug-needless-merges-and-splits.md) made nearly all the difference, and cost at most 0.5 shown once.

The greatest losses against 2a105fa are 1.5 in `nameless` 54303, 1.25 in `bulletin` 54303 and 1.17 in the light hour 53311. With only its reader replaced by that of 596c2c18, 2a105fa loses 0.75, 1.25 and 1.0 of those.

Twelve more storms were scored once, at the end: evacuated towns at 60,000 reports an hour, far relatives and light hours, with seeds 54331 to 54334. No top-3 event was absent. They show 21.24 events once, against 21.16, and the greatest loss is 0.75.
