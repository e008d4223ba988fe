# A cloudlet that held reports for its mirror sent no call from its log

- **Found by** a model tester of the core.
- **It showed** so: A call with a receipt, and an earlier caller's address, came only when the mirror was back. No call was said to wait.
- **Cause:** While it held reports, the cloudlet read only those, and opened a link only for a call among them.
- **Fix:** It reads its log and then the held reports as one, and hears of callers as usual. It links for any held report with a reporter. Without one it hangs up once the hubs have the log's calls, since it may be a copy whose original needs the link.
- **Tests:** `alarm.TestALogsCallsAndItsCallersWordsGoWhileReportsAreHeld`.
- **Cost:** Such a copy takes its original's link once.
