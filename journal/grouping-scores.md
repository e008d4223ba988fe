# Scores of the fixes to grouping

Each change was scored alone, by `crest-bench score`, on 52 generated storms:

- 11 worlds with seeds 53301 to 53304, at 20 cloudlets, for 20 minutes, with 3,000 or 15,000 reports an hour.
- `highlands` 52103 and `reserve` 52104, which had lacked a leader.
- Six light hours of `gulf`, at 5 cloudlets and 1,500 reports: seeds 7 and 53311 to 53315.
