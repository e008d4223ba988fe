# New reporters can leave an incident closed

**Found by** a model tester, with `new_reporters_leave_incident_closed`.

**Steps.** With a window of 10, have 10 people report a fire, and close its incident. Have 8 others report it in every epoch. Let them begin while their cloudlet is cut off for four epochs, or in the closing's own epoch. Or push the fire out of the ranking for three epochs after they begin.

**How it showed.** After 15 epochs the fire was ranked with only the 8 new people, and its incident was closed. Without those triggers it reopened.

**Cause,** from reading the code. A person is new for one epoch. `Shares.Joined` passes only from one ranking's events to the next's, so a later revision or an epoch out of the ranking loses it. `Review.reopens` also ignores all who joined in the closing's epoch.

**Fix.** Rankings no longer say who is new, since a window cannot tell. While a closed incident's event stays ranked, the leader asks the cloudlets that hold its reports (`inquiry.Canvasser`).
Each searches its log for a sender who has reported the event since the closing, and never before (`reporters.Search`). Once a window has passed, the next ranking reopens the incident.
The answer depends only on the log, so a cut, a revision or a new leader only delays it.

**In doubt it reopens:** for a report without a `reporter`, for a newcomer who withdraws in a later epoch, and after three epochs that count a cloudlet which does not answer.
The opposite case is [an earlier reporter who was silent](bug-old-reporter-reopens-incident.md).

**Tests.** `outage.TestNewReportersAtACutOffCloudletReopenAnIncident` was the marked one. `TestOneReportJustAfterTheClosingReopensAnIncidentThatStaysRanked` has the closing's own epoch.
`reporters.TestASearchFindsExactlyThoseWhoHadNotReportedTheEvent` compares the search with a plain model. `inquiry.TestAnIncidentReopensForANewReporterOrInDoubt` has the hub's side. The script is right in all four of its ways.

**Cost.** Sums lose a bit for each event. Such an incident costs each of its cloudlets one short question an epoch, and a second reading of that epoch's reports.
A newcomer after that window reopens it one epoch later than before. A cut-off node's own board reopens an incident only by its count of reporters.

**A regression.** At first the leader asked only when the window was over. A model tester's `newcomers_cloudlet_dies_incident_stays_closed` had the newcomers' cloudlet die before then. That script is right now.
The finding is in the leader's memory, so it is still lost if the leader changes and that cloudlet's log is gone too.
The search also took a report that was withdrawn at once, or another copy of a forward, for a new reporter (`withdrawn_report_reopens_incident`, right now).
