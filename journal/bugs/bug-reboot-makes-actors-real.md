# A rebooted cloudlet's actors pass for real

- **Found by** the simulator, with seed 100110 and `--operations`, at e36c43cb.
- **It shows so:** A cloudlet lost its power in a drill, and was cut off until a real operation had begun. That listed nine of its actors' pleas. Two cloudlets that were cut off as long, without a reboot, brought none.
- **Cause:** The cloudlet first reached a hub that had no majority. Such a link gives its log no time, so the calls left without one, and that hub dated them by their arrival, three minutes after the drill.
- **Wrong guess:** that the cloudlet had divided its log wrongly. Prints in a replay showed that it left all nine to the drill, 36 s after that hub had taken them.
- **Open.** It was found too late to test a fix, and none was tried. The cloudlet could date these calls by its uptime and that hub's clock, as it does its provisional cuts. But a wrong date would then drop a real plea, where this fault only adds rows.
- **Test:** `alarm.TestAnActorsCallOfABootThatHeardNoHubEndsWithTheDrill`, marked `reboot-makes-actors-real`.
