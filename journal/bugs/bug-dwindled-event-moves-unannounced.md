# Half of a dwindled event moved without a split

- **Found by** `identity.TestFaultsMoveNoIDUnannounced`, on one of 12 new seeds: `-first-storm 9104 -storms 1`.
- **It showed** so: 19 of the 37 reports of an event that had just left the top 25 counted for its neighbour. The ranking gave them in `moved`, but announced no `split`.
- **Cause:** Nobody counts what an unranked event keeps, so its last reporters stood in. Partial rankings never lower that figure, and it was still the event's peak of about 160. Its other bound, the last row's score, counts each report up to six times.
- **Fix:** The bound is the last row's reports. That is an estimate: an event of old reports may keep more, and its move is then announced needlessly.
- **Test:** `step.TestAMoveIsJudgedByWhatAnUnrankedEventCanStillHave`. The storm passes too, but takes 40 s.
- **Left:** An unranked event that has dwindled to far under the last row can still lose a quarter of its reports with only `moved` to show it. Knowing that would take a count of unranked events from every cloudlet.
  One of 32 new storms shows it, and fails that test: with `-first-storm 9124 -storms 1`, 5 of an event's 7 reports move.
- **Tried:** With no stand-in, every move of three reports from an unranked event is a split. That storm then passes. But 32 workloads had 2.3 splits an hour in place of 0.9, and all five of `TestEventsAreRight` failed.

## Fixed

A model tester's `events/dwindled_event_splits_unannounced` gave a plain case: 6 of an outranked event's 20 remaining reports moved unannounced, since the event was taken to be as large as when it was last ranked.
The size of an unranked event is now also bounded by what its last review sampled (`sampledReports`). That is an estimate, and errs towards announcing.
`TestAMoveOfAQuarterOfWhatIsLeftOfAnEventIsAnnounced` failed without it. The marked storm had stopped showing the bug before this fix, as other changes moved its course, so it proves little, and is now a plain check.
