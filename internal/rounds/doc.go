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
// scopes.go and census.go are the two sides of closings, and moves.go, notes.go and book.go those of moves.
package rounds
