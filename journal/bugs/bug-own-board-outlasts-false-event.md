# A cloudlet's own board keeps out a real event after a false one has faded

- **Found by** a model tester, with `own_board_hides_real_event_after_false_one`. It is right at 537fd44b.
- **Steps:** Use a window of 14 epochs. 30 people report a fire at p0. Mark it false nine epochs later, and then cut p1 off. In epoch 15, 20 new people report the fire at p1.
- **It showed** so: In epoch 20, p1's own board was empty. The hubs' revision of the same epoch ranked the fire. If the ruling comes at once, both rank it.
- **Cause,** from reading the code: A cloudlet hears how many reporters the false event had, but not when their reports fade. It takes the time of the ruling for theirs.
- **Fix:** The closing's entry also gives the epoch of the event's newest report, in one more byte. `post.TestADeskBeginsWithTheHubsLapsedClosingsLapsed` shows that the desk takes it. The script is right now.
- **Test:** `rulings.TestCloudletsHearWhenAFalseEventsReportsFade`, which was marked.
