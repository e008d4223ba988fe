// Package score measures the output of `crest rank` against a workload's ground
// truth. It shares no code with the computation that it judges.
//
// # Measures
//
// A report's `id` must be unique at its producer. Shares are of votes: a reporter's newest report of a true event at one
// cloudlet, worth `window - age`. Some reports give neither a place nor a name, so no method reaches a recall of 1.
//
//   - The true top k have the most votes. Any event within 3% of the k-th may be ranked.
//   - A ranked event shows the true event that gives it the most votes. The ranked event is a phantom if those votes are under
//     20% of its total, or if reports of no event give more.
//   - The ranked event is fused if those votes are under 75%, or if it also holds half of another true top event.
//   - A true event is shown once if exactly one ranked event shows it and holds half of it, and no fused event does either.
//   - `shown_once_mean`, `shown_once_worst`: true top events shown once, of `true_events_mean`.
//   - `top3_absent`: times that no ranked event showed a true top-3 event.
//   - `fragments_per_event`: ranked events for each true top event that is shown.
//   - `fused_mean`, `phantoms_mean`: such ranked events, per epoch.
//   - `five_phones_shown_once`: the share shown once of true top events with five senders or more.
//   - `chatter_rows`: the share of ranked events that are three quarters chatter.
//   - `far_rows`: rows, summed over epochs, that join scenes over 20 km apart: true events that far from the row's main one give
//     it a fifth of its votes from three senders, or it holds half of such an event of five senders.
//   - `turned_ids`: times that an ID turned into another event, among `followed_ids`. An ID stands for a true event that gives
//     its row half of its votes from five senders. It has turned when another does, and the first gives under a fifth.
//   - `precision`, `recall`, `f1`: of reports. A report is right if it is in the ranked event that best shows its true event.
//   - `needless_changes_per_hour`: merges and splits of ranked events, and unannounced changes of ID.
//   - `district_…`: the same for each district's true top 10 of five senders or more.
//   - `…_first`: the same in the first epoch. `--by-epoch` prints every epoch, with `d_` for the districts.
//   - `linked_…`: the linked ceiling: the same for a ranker that knows the true events, but joins two reports only as far as pins
//     and names link them, and ranks each event's largest group. It needs `facts.jsonl`.
//
// Without `facts.jsonl`, a true event's scene is the median of its pins, and its district is the one with most of them. That
// misplaces an event that is mostly reported from shelters.
package score
