# An incident's history doubled, shrank, and took other incidents' owners

Model testers found this with `history_doubles_and_hubs_stop`, and with the scripts whose entries point here.

**How it showed.** Each split that was merged back doubled an incident's decisions. After 19, one read at each hub stopped all rankings.
Steps also vanished, so versions repeated and a stale `seen` passed.

**Cause.** The history was put together from the present state: the closings that still held, the last return, and copies for every announced split, even one that only told of moved reports.
An earlier patch stopped the doubling alone.

**Fix.** `model/incident/replay.go` goes once through rankings, handlings, closings, undos and announcements, in the order of time.
A history is a set of steps by ID, and nothing leaves it. Status, owner, ticket and pin are kept for each event, so a merge changes none and an undo gives each back.
The ledger's facts are unchanged, so old records get the corrected histories.

**Tests.** `model/incident/replay_test.go`, and the older model in `incident_test.go`. That model expected an untouched part to reopen the whole that it rejoins, which was one of the bugs.

**Cost.** The summary's layout changed, so the first start reads all facts. Versions can differ across the upgrade. After new borders, the next read works out every incident again.
Events that are parted again keep each other's steps in their histories. An old incident whose return was on trial opens again.

**Not done.** At commit, `seen` is checked again only against other handlings, not against a ranking in that same instant.
