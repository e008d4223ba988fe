// Package rounds answers Step's questions from many cloudlets, by push,
// threshold and pull, without moving their reports. docs/exactness.md gives
// the argument that the answers are exact.
//
// Nothing here does I/O or reads a clock. A hub feeds a Coordinator with
// messages and the time, and must, in this order:
//
//  1. pass on every message and change of link that is waiting;
//  2. start to make any UnsavedMarks durable, and call MarksSaved once they are;
//  3. call Advance, start to make the proposal that it returns durable, after
//     those marks, and call Committed, Stale or Refused once that has ended;
//  4. send what Outbox returns, in order;
//  5. sleep until Wake, the next message, the end of a commit or of work in the
//     background, or a change in the ledger.
//
// While a commit is under way, it must not call SetFleet or SetMarks.
//
// A cloudlet feeds a Responder. For each Task it must make the cut durable
// before it answers, and send answers in the order that they were made. After a
// standing Task it goes on with Next.
//
// A job (job.go) is the work toward one step. schedule.go runs the regular job, the
// Learn and then the Rank of the next epoch, and backlog.go the queue of revisions
// and late epochs. An attempt (attempt.go) is one run of a step, over a fixed set of
// cloudlets. source.go and prove.go answer that run's questions, and laggards.go decides
// whom it goes on without. peer.go and knowledge.go hold what each cloudlet has said, and
// outbox.go what it is about to be asked. delivery.go sends new vocabularies in the background,
// and loans.go lends earlier ones.
// review.go spaces the looks at the whole fleet, background.go computes all steps but the regular ones, and costs.go keeps those out of its way.
// latecomers.go asks a returning cloudlet what a ranking has asked the others, before its revision begins.
// lesson.go keeps what a step has learnt when a cloudlet leaves, and outrun.go lets a revision end among short epochs.
// A quiet cloudlet (quiet.go) sends its votes, and a stand-in within the Coordinator (standin.go) answers for it.
// A busy one may get only the parts of the catalog (parts.go) that its votes touch (touches.go).
// brief.go tells a successor what it needs to read the cloudlets' copies, and understudy.go has it rank during its election.
// scopes.go and census.go are the two sides of closings, and moves.go, notes.go and book.go those of moves.
//
// A cloudlet's answer serves only the epoch, rules and catalog that the question named. Silence proves nothing.
//
// # Quiet cloudlets
//
// A quiet cloudlet has few reports, and sends their votes. A vote is a report's kinds, place and names, with a hash of its
// sender. It has no text, photo or sender's ID. The hub keeps a stand-in for each quiet cloudlet. The stand-in runs the
// cloudlet's own code over a copy of its votes, and gets the same questions as a busy cloudlet.
//
// A quiet cloudlet and its stand-in share the work:
//
//   - At each learning cut, and at the epoch's end, the cloudlet makes the cut durable. Then it affirms the cut, unasked: one
//     message with the cuts, the log's hash and the new votes. Its stand-in answers the questions that waited for that cut.
//     Without the affirmation the cloudlet is missing, even if it has no reports. At the learning cut, a large fleet takes turns (turns.go).
//   - After each ranking, the stand-in sends each report's event, what moves and closings need, and an excerpt of the catalog.
//     The cloudlet keeps them.
//   - After Learn, a cloudlet with votes of an event that may enter the ranking is sent a guess at its reports' events. So the
//     hub can fetch that event's first photo before the cut.
//   - When a revision or a closing needs an older part of the log, the cloudlet sends what the hub lacks of it.
//
// Photos and sample texts are found by those events. The excerpt serves the cloudlet's calls, and its own board while it is cut
// off. It has the events that the cloudlet's votes match, those of the 25 heaviest that lie within 100 km, 16 more within 30 km,
// and those under a ruling. If over 64 are under a ruling, it has those within 100 km.
//
// A catalog of up to 64 events comes whole. So does any catalog for a mesh's post, if it takes at most half of the post's budget.
//
// The events of its own votes come with the next ranking. A ruling has the excerpt made anew, and other changes do so at about 60
// bytes an epoch. The fleet's new excerpts take turns at 25 KB a second, so among 1,000 cloudlets the last hears of a ruling
// after a minute or so.
//
// The cloudlet keeps all that must last, so a stand-in can be lost at any time. To spare the window's votes a second trip, the
// leader passes them on to its successor, and keeps them when a link ends.
//
// Each affirmation at an epoch's end has a digest of the window's votes. If the copy's differs, the hub drops the copy, and asks the cloudlet itself.
//
// A hub uses those votes only if the same process shows, by the hash of an affirmed cut, that its log still holds them. The
// cloudlet sends the successor a copy of each affirmation at an epoch's end.
//
// The hub chooses by bytes which cloudlets are quiet (standin_choice.go):
//
//   - A cloudlet turns quiet if its votes cost at most three quarters of being asked, and its window is at most three quarters of
//     the limit. It must have been busy for three epochs.
//   - It turns busy if its votes cost over one and a half times being asked, or its window passes the limit.
//   - Unless it is light, it stays busy if it holds the whole catalog, whose changes are cheap, and fetching that again would
//     take over a quarter of its budget.
//   - It turns busy at once if one cut's votes take over a third of the budget, or they are over 400 and take more bytes than the
//     whole catalog.
//
// The limit is about 300 votes (100 at a lone hub), or as many as take the bytes of four epochs' changes to the catalog, up to
// 4,096. Where the load is so light that the hub samples nearly every vote, several hubs allow as many as half of the budget
// carries. The hub's log gives the number of quiet cloudlets with each ranking.
//
// With districts, a cloudlet with up to 160 reports in its window is light, and always quiet. A step limits the catalog's growth
// only for the sake of the other cloudlets. Being light follows from the cuts, so `crest rank` applies the same rule.
//
// If the fleet's mean window is light too, and there are several hubs, the heavier cloudlets are quiet as well. Their votes may
// then take a quarter of the budget, and their windows half of it, up to 4,096 votes. So a new leader needs no link to rank.
//
// # Parts of the catalog
//
// A region's catalog takes over 50 KB, and a busy cloudlet's reports match few of its events. So the hub may send such a cloudlet
// only its part.
//
// A vote's touches are what matching looks up for it: its names, and the square of the map around its pin. They depend on no
// catalog. The part has every event that the cloudlet's touches lead to, so each of its votes matches there as in the whole
// catalog. It has the events of an excerpt too.
//
// parts.go and touches.go say how a new touch voids a question, which costs one more round trip.
//
// A busy cloudlet gets parts if they save 4 KB an epoch, or an eighth of its budget, or if the whole catalog's update would take
// two thirds of the budget. If the cloudlet has few votes, a third is enough, or coming too late for the ranking. It gets the
// whole catalog in any other case, and if its touches take more bytes than that.
//
// A new leader that must ask such a cloudlet anything waits up to three more round trips, since it has none of its touches. A surge
// that names much of a large catalog needs much of it, and on a small budget the cloudlet is missing until that has come.
//
// # Outages
//
// laggards.go and stragglers.go decide who is waited for. If a cloudlet lags, loses its link or contradicts itself, the step goes
// on and lists the cloudlet as missing. A cloudlet that leaves during a second count has helped to name events, so the step lists
// it under `teaching`. It is in no score.
//
//   - If a cloudlet is silent for 0.8 s, or 1.25 round trips, plus its bytes' time, the ranking goes without it 0.2 s later, but
//     not before 1.25 s after the epoch's end. A distant link that is known to have stalled gets only 0.1 s more than its way up.
//   - If a cloudlet is late, but has been heard since the epoch's end, the ranking waits while it is still heard, for up to 3 s
//     after the end. A hub that is behind, in CPU, on its own line or with its Learn, adds its own delay. If that wait is in vain, the next
//     rankings do not repeat it until one has counted the cloudlet.
//   - A new leader waits for a cloudlet whose copy it lacks. It goes on at once only if a live one would have been heard since
//     the epoch's end, and this one has not (gathering.go).
//   - When a missing cloudlet answers, the latest ranking, and other rankings of the last 30 s, get a revision. For a cloudlet
//     that has been away for over a minute, a new leader revises only the latest ranking and those with uncounted reports.
//   - If more than three cloudlets on shared lines are late, the step waits up to 4 s while their packets still come, unless they
//     are silent and at most a fortieth of the fleet.
//   - If half of the fleet is late, or has just left, the step waits 2.5 s or two round trips, and up to an epoch more while
//     answers still come, budgets hold them back, or they take the censuses of many closings.
//   - After two answers about one epoch that the hub cannot use, a cloudlet counts as away for that epoch (unusable.go).
//   - If the hub was down, or is over 10 s behind, the newest epoch goes first. Missed epochs from the last 288 epochs or half
//     hour follow.
//   - Every saved report counts. If no ranking has counted a report at half its value or more, the report's epoch joins the
//     backlog and is revised. An event that enters in this way is announced as `late`.
//   - The backlog gives way to the current ranking and to full links. The oldest uncounted reports still get a turn every third
//     epoch. Where a step takes the hub half a second or more, no revision is made from the learning cut until the ranking, but
//     for one after six epochs without any, or after two while rankings take under 2 s. In a fleet of over 300, a revision for a
//     few returning cloudlets waits up to 20 s for more.
//   - A past epoch keeps its own catalog and rulings. Its revision may only found, revive or extend events.
//   - A revision keeps every cloudlet that was counted before. It waits for an absent cloudlet, unless the hub has kept that
//     cloudlet's votes (up to 256 MiB in all). After 24 epochs and at least a minute, or once the cloudlet is retired, the
//     revision names the cloudlet as missing.
//   - A revision of the latest ranking waits for nobody, if the next epoch will examine its reports. It scores the known events,
//     and lists the rest as `unexamined`.
//   - New rules wait for no link. Until they arrive, a cloudlet reads by its earlier rules, and each step says so.
//
// # Tests
//
//	go test ./internal/rounds/bounds ./internal/lab/recount   # against plain counts
//	go test ./internal/lab/sim -run RoundsEqualStep           # with nodes failing at any message
//	go test ./internal/lab/sim -run WhicheverCloudletsSwitch  # quiet, busy and parts give the same rankings
//	go test ./internal/step/catalog -run Touches              # a part matches as the whole does
//	go test ./test/proof -v -parallel 1 -timeout 0 -seeds 4 -cloudlets 400   # seeks hidden groups
package rounds
