# Old good news from a rebooted cloudlet passed for a row's newest word

- **Found by** a model tester, with [bug-older-all-clear-outlasts-plea.md](bug-older-all-clear-outlasts-plea.md).
- **It showed** so: "We have been rescued" was saved in a boot that never heard a hub. It became the `latest_text` in place of a newer plea at another cloudlet.
- **Cause:** Such a report's stamp is only an upper bound, and the hub took it for its time.
- **Fix, in part:** It travels with the tightest bound that the uptimes give. If it is good news it also says that it may be stale, and then gives way to any later word from another cloudlet.
  A call of such a boot had the same fault: other cloudlets sent only the words after its stamp. They now send those of the three hours before it too.
- **Still open** for a word that is no good news. **No fix is possible:** nothing tells how long a machine was off, so it reaches the hub alike whether it was written before or after the plea.
  `alarm.TestARemarkOfAnUnheardBootIsNotTheNewestWord` is marked as expected to fail.
- **Tests:** `calls.TestAWordReachesACallWhoseTimeIsOnlyABound`; `alarm.TestAnOlderAllClearNeverOutlastsAPlea`, `TestOnlyGoodNewsOfAnUnheardBootMayBeStale`; `store.TestOnlyAReportOfAnUnheardBootHasABoundForItsTime`.
- **Cost:** A true rescue of such a boot may show only in the history, and a call's row may have words from before it.
- **Outcome:** "No fix is possible" was wrong. The true order stays unknown, but an origin has the earliest time at which its report can have come. A remark now gives way to any word from another cloudlet that may be later. The test is no longer marked.
