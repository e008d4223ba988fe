# Sixty people reported their shelter on fire, and it had no row

**Found by.** A model tester who used crest as an agency would, with `agency/fire_in_the_shelter_gets_no_row` and `agency/plain_reports_count_for_nothing`.

**How it showed.** Reports with no pin and no name counted for nothing once they were many. An outage fell from 112 reporters to 72 when 96 more came. The shelter's fire had no row, and nothing was unresolved.

**Cause.** Such a report could only join an event, and only while those like it were under half of the event's placed reports. The rule took the excess to be "of something else", and nothing could make that something.
Pins at the shelter made an event only if all of them were of one kind.

**Fix.** `learn/sites.go`. Eight senders of bare reports of one kind at one cloudlet join the one event that fits, or else make an event at the cloudlet with an error of 2 km. Pins later give that event its place, under the same ID.
It needs no new field: it is an entry with no names, a small disc and a `NearKm` of 1.

**The same mistake elsewhere.**

- A pin at the shelter was read as exact if any event was centred there, and then matched nothing if it was of another kind. It now falls back to its kind's event.
- An event's `NearKm` could reach a next town from which it had no placed report at all. It cannot now.

**Tests.** `TestManyWhoTellOfOneTroubleAtOneCloudletCount`, `TestMoreReportsOfAnEventNeverLowerItsScore`, `TestARowAtACloudletIsRoughUntilPinsPlaceIt` and `TestBareReportsThatFitTwoEventsGetTheirOwnRow`, in `test/events`.

**Tests that held the bug in place.** Four of `learn`'s scenarios required that 20 to 30 bare reports of one kind match no event, and one case required that 65 of them leave their town's only fire. All such reports of one kind must now count for one event,
which has their kind, and is a true event or a nameless, rough one at their cloudlet. The first version only allowed that, and a model reviewer had it tightened.
For three of the four that was wrong: they are crowds with seven troubles, and an older test in `test` rightly forbids their rows. They again require no match, but for 20 reports of a flood beside the town's one flood.

**What stays.** Bare reports have no guard, so those that come after an epoch's last `Learn` get their row an epoch later. They stay uncounted where they are under a quarter of their kind's reports at the cloudlet and no one event fits,
or are fewer than its reports of other towns' events. [The scores](../hard-rules-after-learning.md) say why.

**A second fire in the town** would be the one event that fits, and would take the shelter's. So a fire or a leak "in the shelter" is now read as at the cloudlet (`TestAFireInTheShelterIsNoPartOfTheTownsOtherFire`).

This fix [caused other bugs](bug-bare-reports-go-elsewhere.md).
