# Every world, scored against the last release

Release 2664c3bb ("old") and 05bf414d ("new") were scored by `crest-bench score` on the new seeds 44001 to 44003, once each, since a score is the same in every run.
Each cell gives the seeds in order. The small worlds have 40 cloudlets and 30,000 reports in an hour. `flat` has 100,000, and `five` has 5 cloudlets and 3,000.
The lull and the night last three hours, the daily case 30 minutes, and the state 20. Those last two had one seed.

| World | Shown once, old | New | F1, old | New | Needless changes an hour, old | New | Far rows, old | New |
|---|---|---|---|---|---|---|---|---|
| peak | 22.5, 22.8, 23.1 | 24.6, 24.6, 24.4 | 0.893, 0.910, 0.907 | 0.961, 0.961, 0.962 | 61, 32, 35 | 5, 4, 7 | 38, 30, 50 | 1, 2, 1 |
| lull | 16.5, 18.6, 17.3 | 19.4, 19.1, 19.2 | 0.707, 0.766, 0.736 | 0.862, 0.882, 0.864 | 35, 32, 36 | 16, 15, 15 | 68, 52, 36 | 14, 4, 5 |
| night | 21.8, 22.1, 22.0 | 22.6, 22.1, 22.9 | 0.949, 0.949, 0.952 | 0.957, 0.952, 0.961 | 22, 18, 15 | 9, 12, 6 | 6, 4, 18 | 0, 1, 0 |
| state | 25.0 | 25.0 | 0.972 | 0.974 | 3 | 0 | 3 | 0 |
| daily | 24.3 | 24.5 | 0.967 | 0.974 | 2 | 8 | 16 | 19 |
| bulletin | 23.2, 22.6, 24.0 | 24.4, 22.4, 24.2 | 0.931, 0.915, 0.952 | 0.941, 0.912, 0.950 | 1, 2, 1 | 1, 1, 1 | 0, 0, 1 | 0, 0, 1 |
| evacuated | 23.2, 23.2, 20.7 | 24.1, 23.3, 19.9 | 0.879, 0.874, 0.870 | 0.896, 0.882, 0.871 | 7, 5, 5 | 1, 5, 3 | 0, 0, 0 | 1, 1, 9 |
| five | 21.6, 21.4, 22.3 | 22.5, 21.8, 22.2 | 0.938, 0.941, 0.938 | 0.948, 0.943, 0.942 | 6, 15, 9 | 5, 5, 4 | 0, 0, 2 | 0, 0, 3 |
| flat | 21.8, 22.1, 21.8 | 21.3, 22.2, 20.5 | 0.931, 0.920, 0.927 | 0.921, 0.935, 0.921 | 3, 1, 3 | 3, 1, 4 | 0, 7, 1 | 0, 4, 1 |
| gulf | 23.8, 24.1, 24.4 | 23.9, 24.1, 24.5 | 0.959, 0.958, 0.966 | 0.956, 0.962, 0.966 | 2, 4, 1 | 1, 3, 0 | 0, 0, 0 | 0, 0, 0 |
| highlands | 21.8, 21.8, 23.1 | 21.8, 21.3, 23.1 | 0.886, 0.898, 0.935 | 0.902, 0.896, 0.931 | 3, 7, 3 | 4, 9, 3 | 0, 0, 0 | 0, 0, 0 |
| nameless | 22.0, 24.1, 24.6 | 22.2, 24.1, 24.0 | 0.934, 0.945, 0.954 | 0.935, 0.947, 0.950 | 1, 1, 1 | 0, 1, 2 | 0, 0, 0 | 0, 0, 0 |
| namesakes | 23.7, 23.7, 23.7 | 23.4, 23.7, 23.3 | 0.941, 0.946, 0.938 | 0.940, 0.946, 0.934 | 5, 1, 2 | 1, 1, 4 | 0, 0, 2 | 0, 0, 0 |
| nicknames | 24.1, 24.4, 24.6 | 23.5, 24.6, 24.5 | 0.973, 0.979, 0.982 | 0.957, 0.979, 0.981 | 2, 0, 1 | 4, 0, 1 | 0, 0, 0 | 0, 0, 0 |
| reserve | 24.6, 23.2, 24.7 | 24.3, 23.4, 24.7 | 0.974, 0.968, 0.970 | 0.972, 0.968, 0.971 | 1, 0, 1 | 1, 0, 1 | 0, 0, 0 | 0, 0, 0 |
| tags | 24.3, 24.8, 25.0 | 24.3, 24.7, 25.0 | 0.982, 0.982, 0.978 | 0.981, 0.981, 0.978 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |
| template | 23.4, 25.0, 25.0 | 23.5, 25.0, 25.0 | 0.963, 0.987, 0.984 | 0.964, 0.986, 0.984 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |

| Districts | Leaders shown once, %, old | New | Linked ceiling | First epoch, old | New | Rows of chatter, %, old | New | Far rows, old | New | Turned IDs, old | New |
|---|---|---|---|---|---|---|---|---|---|---|---|
| peak | 71.0, 71.7, 73.0 | 90.7, 91.2, 91.7 | 96.1, 96.1, 96.2 | 29.6, 27.3, 31.4 | 88.1, 87.4, 88.2 | 1.0, 1.0, 1.1 | 0.6, 0.7, 0.6 | 878, 870, 833 | 121, 102, 91 | 29, 25, 28 | 2, 6, 9 |
| lull | 64.3, 75.8, 68.0 | 83.3, 84.8, 82.4 | 92.5, 96.6, 92.7 |  |  | 7.3, 8.4, 8.8 | 3.7, 4.4, 5.3 | 73, 52, 43 | 16, 4, 6 | 3, 0, 0 | 0, 0, 0 |
| night | 79.0, 71.7, 75.5 | 88.0, 85.8, 89.9 |  |  |  | 5.1, 5.1, 7.1 | 2.3, 2.2, 2.6 | 7, 4, 18 | 0, 1, 0 | 0, 1, 2 | 0, 2, 3 |
| state | 90.0 | 93.7 |  | 82.9 | 90.8 | 0.4 | 0.3 | 34 | 29 | 1 | 0 |

The lull's first epoch has too few events of five phones to score. Its linked ceiling for the top 25 is 19.9, 20.4 and 19.4, so the new build is within 1.3 events of what its reports support.

## What the tables do not show

- **A true top-3 event was absent** in 3, 0 and 2 of the lulls' 36 epochs (old: 3, 0, 1), and once in `bulletin` for both builds. The first lull's three had four to seven reports each, with no two pins at the scene.
  One was a collapse at Cypress Church, three of whose reports went to a flood at a namesake, and the rest to no event.
- **The twelve small worlds are level on average:** 23.38 shown once before and 23.36 now, with 2.6 and 1.9 needless changes an hour.
- **Some runs are worse.** `flat` lost 0.5 and 1.25 events on two seeds, and `evacuated` 0.75 on one, where it has 9 far rows against none. The daily case's one seed has four needless changes in its half hour, against one. None of these was traced.
- **The daily case has 19 far rows** in 150, as it had 16 before. They were not read.
