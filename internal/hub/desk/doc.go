// Package desk does a hub's work at a node that is cut off. Desk is that work, and Front serves it under /local/.
// Minority opens a Desk at a hub that has lost the others, and sends its decisions home afterwards.
//
// # Limits
//
// The API under /v1/local/ lacks alerts and administration. A decision names its author as `"by": "Ana"`.
//
//   - Each decision reaches the hubs once, and shows where it was made. Decisions take at most a sixth of the link's budget.
//   - A hub passes on the calls that it took, and takes no new decision until it has.
//   - Conflicting decisions are both shown, and the row is marked. A note repeats the state that its author saw, so it can keep a
//     call open.
//   - Known events keep their IDs. A quiet cloudlet, or a busy one in a wide region, knows only the events that concern it, so an
//     event from afar is new to it. A new event, even one from the last ranking before the outage, can have an ID such as
//     `P-K3M9Q2AB-5`. If the hubs later learn that event, they announce a merge. Otherwise the ID leads nowhere.
//   - A provisional ranking follows the newest rules and rulings that its node has, even if they are for a later epoch.
//   - A decision waits up to 1 s for the mirror, and `mirrored` in its reply says whether it got there. To ask again, repeat the
//     request with its Idempotency-Key. The disk has two copies, and a cloudlet shows `decision-lost` for a week if both are
//     damaged.
//   - `crest status`, `import` and `bundle` send a cloudlet's token under TLS, even to an `http://` address, and only once the
//     cloudlet has proved that it knows the token.
//   - A cloudlet's page loads about 700 calls a second, the newest last. Meanwhile `counts` has `partial`, and exports of calls
//     are refused.
//   - Calls over a day older than the last counted report follow later. Those that a commander has acted on are only on their own
//     cloudlet's page, where they are listed last, as open, until the page hears the decision.
//   - A post or a cut-off hub is reached only by UDP, and not through a neighbour. It takes nearly half of the downlink's budget,
//     until two epochs afterwards. If the hubs had lately used over a quarter of that budget, it starts 1.2 epochs after their
//     last packet.
//   - After a reboot without a link, a cloudlet believes its wall clock only within a day of its log.
//
// The two sides of a cut can give a row the same `version`, which `seen_of` tells apart (call_version_check.go). Without it,
// while a hub is away, a hub gives 409 unless that token and machine have read the row, or a list, there since the row's news.
package desk
