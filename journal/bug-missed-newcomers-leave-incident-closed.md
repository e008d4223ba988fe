# New reporters can leave an incident closed

**Found by** a model tester, with `new_reporters_leave_incident_closed`. It is open.

**Steps.** With a window of 10, have 10 people report a fire, and close its incident. Have 8 others report it in every epoch. Let them begin while their cloudlet is cut off for four epochs, or in the closing's own epoch. Or push the fire out of the ranking for three epochs after they begin.

**How it showed.** After 15 epochs the fire was ranked with only the 8 new people, and its incident was closed. Without those triggers it reopened.

**Cause,** from reading the code. A person is new for one epoch. `Shares.Joined` passes only from one ranking's events to the next's, so a later revision or an epoch out of the ranking loses it. `Review.reopens` also ignores all who joined in the closing's epoch.

**Test:** `outage.TestNewReportersAtACutOffCloudletReopenAnIncident`, for the cut.
