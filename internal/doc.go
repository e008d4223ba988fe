// Package internal has no code. It is a map of the packages below it, and adds to docs/architecture.md.
//
// # Each feature's packages
//
// A report passes these on its way from the phone to the board:
//
//   - `cloudlet/intake`, `cloudlet/page`, `cloudlet/sms`: take the report from a program, the form or a text message.
//   - `cloudlet/store`, its `tape` and `index`, `cloudlet/clock`, `cloudlet/mirror`: make it durable, and place it before or
//     after each cut.
//   - `step/feature`, `step/sense`, `cloudlet/votes`: read its stance, kinds, place and names.
//   - `step/catalog`, `step/guard`, `step/tally`: match it to an event or to guards, and add up one cloudlet's sums.
//   - `rounds`, `rounds/bounds`, `rounds/message`: ask for just enough sums to prove the ranking.
//   - `rounds/replica`: hold a quiet cloudlet's votes at the hub, for its stand-in.
//   - `hub/edge`, `hub/ranker`: hold the links at the leader, and run the rounds over them.
//   - `link`, `link/budget`, `link/share`: carry the messages, within each budget and each shared line's rate.
//   - `step`, `step/learn`, `model/district`: learn events from a sample, score them, and check the guards.
//   - `hub/ledger`, `hub/commit`, `base/jsondelta`, `hub/consensus`, `hub/witness`: commit what the ranking changes, ahead of
//     calls and photos, and notice a lost disk.
//   - `photo`, `cloudlet/photoserver`, `hub/gallery`: make previews and fetch them.
//   - `hub/api`, `hub/access`, `hub/redact`, `hub/board`: serve the ranking, as far as each role may see it.
//
// The other features have packages of their own:
//
//   - Calls, their scenes and their answers: `cloudlet/alarm`, `hub/calls`, `hub/streets`, `step/address`, `model/scene`, `cloudlet/replies`.
//   - Work at a node that is cut off: `hub/desk`, `hub/post`, `cloudlet/outbox`, `hub/homecoming`.
//   - Leading phones to the form: `cloudlet/portal`, `ops/accesspoint`.
//   - Webhooks: `model/push`, `hub/webhook`.
//   - Spreadsheets: `model/reportfile`, `ops/importer`.
//   - Reports carried by hand: `ops/transfer`, `cloudlet/carrier`, `hub/custody`.
//   - Resolved and false events: `step/closing`, `step/tally`.
//   - Incidents, and their new reporters: `model/incident`, `hub/inquiry`, `cloudlet/reporters`.
//   - Corrections: `model/family`, `model/roaming`, `cloudlet/strays`, `hub/matchmaker`.
//   - Drills, storms and purges: `model/operation`, `hub/operations`, and the files named for operations in `hub/ledger` and
//     `cloudlet/store`.
//   - Sites that have stopped getting reports: `hub/idle`.
//   - Hubs that come, go or lose a disk: `hub/membership`, `hub/recovery`, `hub/memo`, `hub/placement`, `hub/fleetclock`.
//   - Health, settings and upgrades: `hub/monitor`, `hub/diskspace`, `hub/steward`, `cloudlet/remote`, `upgrade`, `hub/rollout`.
//
// # One epoch
//
//   - After the last ranking, the hub asks for evidence, works off the backlog, and sends new rules.
//   - 10 s before the end, or earlier for a large fleet or a thin line, each cloudlet makes its learning cut, and sends the
//     sampled reports that the hub lacks.
//   - The hub commits a Learn step, and sends the catalog's changes.
//   - Shortly before the end, each cloudlet sends a draft of its sums. If the hubs are far apart, the leader ranks the votes that
//     it holds, and commits that as a draft of the step. The step then travels as its changes from the draft.
//   - At the end, each cloudlet makes its cut, and pushes what has changed since the draft.
//   - The hub proves the top events and the guards, pulls more sums if it must, and commits a Rank step.
//   - When a missing cloudlet returns, the hub repeats that ranking's questions to it in one exchange, and commits a revision.
//
// A quiet cloudlet only affirms each cut, with its new votes. Its stand-in at the hub does the rest of the cloudlet's part.
//
// # Words that the code uses
//
// These add to docs/glossary.md.
//
//   - Origin: a report's lasting name, with the site and time of its first save.
//   - Carrier, custody: a cloudlet that holds copies of another's reports, and the ledger's record of which cloudlet counts them.
//   - Family, stray: a report with all its corrections, and a correction whose report is not in its log.
//   - Learning cut: the last report that `Learn` may sample, a little before the epoch's cut.
//   - Mark: how far the hubs know a cloudlet's log to reach, so that they notice a loss.
//   - Vote: a saved report, reduced to its reporter, kinds, place and names. Its value falls with its age.
//   - Mass: the total value of some votes.
//   - Evidence: the votes that a step learns from. They are drawn by hash, about one for each stride of mass.
//   - Guard: a name or a map window under which votes that match no event are summed, so that no heavy event can hide.
//   - Scheme: a catalog and its guards: what each vote counts under. Sums add up only under one scheme.
//   - Scope, census: the schemes that say which reports a ruling closed, and one cloudlet's list of them.
//   - Book: a cloudlet's record of the event that a ranking last counted each report for.
//   - Stand-in, supply, results: the hub's `Responder` for a quiet cloudlet, what the cloudlet sends it, and what it sends back.
//   - Touch, part: what matching looks up for a vote, and a scheme with only the events that a cloudlet's touches lead to.
//   - Threshold: the score of the last ranked event.
//   - Floor: the sum at or below which a cloudlet leaves a key out of its push.
//   - Step: one run of `Learn` or `Rank`. A regular `Rank` is the first of a new highest epoch.
//   - Job, attempt: the hub's work toward one step, and one run of it with one set of cloudlets.
//   - Backlog, gap: the queue of revisions and late epochs, and a stretch of a log that no ranking has counted.
//   - Vocabulary, frame: the large part of the rules (lexicon and gazetteer), and the small part that travels with each question.
//   - Desk, branch, aside: a hub's work at a node that is cut off, its throwaway ledger, and a cloudlet's second link to it.
//   - Incarnation: a ledger's life between two losses of its content.
//
// # Tests
//
// Property tests have a fixed seed, and `-rapid.seed=0` draws a new seed. `test/deploy/testdata` and `test/testdata` hold a
// fixture of each earlier stored format.
package internal
