# Later words were dropped

- **Found by** model testers of the calls and a commander's shift.
- **It showed** so: From a folded caller, with a remark that read as a denial, after 8,192 other callers, or at another cloudlet.
- **Cause:** The cloudlet filtered later words, kept its callers in an LRU, left out folded ones, and knew only its own.
- **Fix:** It keeps every caller for three hours, and filters nothing. The hub tells each cloudlet of the callers at its eight nearest, as 48-bit hashes, and the cloudlet looks back for what they have written.
- **Tests:** `alarm.TestABusyCloudletForgetsNoCaller`, `TestAWordFollowsItsCallFromAnotherCloudlet`.
- **Cost:** At most an eighth of a budget down. `crest-bench run --epoch 20s --calls 0.02 --photo-share 0` on 20 cloudlets of the daily load, once each on a shared machine, with all the fixes of calls: 8.1 KB down a cloudlet and epoch for 4.9, and 11.2 KB up for 10.4. The fullest budget was at 22% for 21%, and the calls' p99 3.8 s for 4.1. A word at another cloudlet may wait a tenth of an epoch.
- **Tried or rejected:** Telling all 400 cloudlets of every caller would take about 190 KB of each link an epoch. So all are told only while there are up to 40 a question. For a busier fleet, see [bug-later-word-at-a-far-cloudlet.md](bug-later-word-at-a-far-cloudlet.md), which also replaced the eight nearest.
