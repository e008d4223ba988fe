# Two landmarks part a flood

This bug is open.

- **Found by** a model tester, with `two_landmarks_part_a_flood`, on separate processes.
- **Steps:** Pin 120 reports of "Flooding in Belleville" in each of two quarters 1.3 km apart, and 60 between them. In each quarter, ten also name a school or a church.
- **It shows** so: With some draws of the pins there are two rows with one title, each of half the weight. There is one without the landmarks, and there was one at d2f32024.
- **Cause:** `learn/valleys.go` takes any names that three reports use, and ignores the name that both sides share.
- **Test:** `events.TestTwoLandmarksPartNoFloodThatAllNameAlike`, marked as open.
