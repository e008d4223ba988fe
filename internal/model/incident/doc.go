// Package incident keeps each event that was ever ranked or pinned, and each responder's report, in sight until a person closes it.
//
// An incident is a function of the hubs' record, so it follows merges and splits, and their undoing. In doubt, it is open.
// Its history is a set of steps that only grows, and only a person closes it. replay.go has the rules.
//
// # How an incident follows its event
//
//   - When its event is resolved or marked false, the incident is closed, until someone undoes that ruling or the event comes
//     back.
//   - When the event comes back, or is ranked again after a whole window out of the ranking, it reopens, and stays open until a
//     person closes it, even if the return was on trial.
//   - If a commander closes it while the event stays ranked, it reopens when the event has over twice the reporters that it had
//     then, even in a revision. If the event is still ranked a whole window later, one person who has first reported it since the
//     closing is enough.
//   - If a commander closes it while the event is unranked, it reopens once the event is ranked again and anyone new has reported
//     it. So does each part of a closed incident whose merge is undone.
//   - After a merge, it has both histories, the less advanced status, and the owners and tickets of both, as in `Engine 4 + Boat
//     2`, until someone names a new owner. It is pinned or verified if either incident was.
//   - After a split, it gives the new part its pin, owner, ticket and notes. The new part is open and unverified. It is an
//     incident even if it is too light to rank, provided that someone had acted on the whole and not closed it. If the split is
//     undone before anyone gives that part a status, an assigned or on-scene incident stays so.
//   - When a merge is undone, it gets its own status, owner and ticket back, with any changes that were made to the whole.
//   - When the event dwindles to under half of its most reporters, or leaves the ranking, it keeps the title, kind and position
//     that it had until then. A flood of 900 reporters stays a flood, even if its last report is of a blocked road. A `rename`
//     still applies.
//   - When new borders put the event in another district, it moves there.
//
// The hub asks the cloudlets about new reporters after a ranking, so that reopening can come an epoch later. A cloudlet that does
// not answer is taken to have one, after three epochs or if the event has grown. An outage of the hubs counts as time out of the
// ranking only where the missed epochs, once ranked, lack the event.
package incident
