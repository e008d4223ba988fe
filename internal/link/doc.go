// Package link connects cloudlets to hubs over slow, lossy, metered links.
//
// A cloudlet dials out, and one Noise handshake proves both ends' enrolled keys.
// The Conn then carries three kinds of traffic, each on a lane of its own (package
// lane): the ranking's messages, then dispatches, then streams of photos. The last
// two are paced to leave the link's queue empty. Every datagram passes through
// line.send, which charges it to a budget (package budget) and to the lines that the
// link shares with others (package share).
//
// # How the budget is counted
//
// A short epoch may bring the default budget down to 2,000 bytes.
//
// Bytes count for about 1.1 epochs, so a burst at the same point of every epoch must fit twice. Part of the budget is kept for
// the ranking. Of 12,000 bytes, photos may use 4,000, calls and photos together 7,000, and the ranking 11,250. Of a large budget,
// photos may use four fifths.
//
// Each node records what it has spent, both in its folder and outside it.
//
// After a crash or a change of leader, a node assumes that it has just spent a quarter of the budget: at least 3,000 bytes, and
// at most 64 KiB. A cloudlet assumes no more than about half of what it had left, so it can still link. What a leader sent into a
// cut, once a third of the budget was gone, can count up to three times for the next leader.
//
// The daily cap goes by the machine's uptime, each way. A link that it has closed opens once 12,000 bytes have come back. Bytes
// come back within 23 minutes of being a day old, or within 3 hours after a restart. A crash or a change of leader forfeits a
// hundredth of the cap, or 3,000 bytes, for a day.
//
// If a spent cap is raised, the cloudlet links again. Behind a NAT that takes up to 7 minutes under a cap of 2 MB, and hours
// under the smallest cap.
//
// # The hub's line
//
// In rain, the hub measures the line and slows to its real rate. Every cloudlet needs the catalog of known events before the
// epoch ends: about 5 KB at first, or 15 KB with 64 districts. With `hub_line`, the hub starts early enough. The hub also tells
// each cloudlet how long the whole fleet's acknowledgements take on that line, so that none repeats its answer too soon.
// By the same time, each scatters its answer at the cut and that answer's spare pieces at random, so that no burst overflows the line's queue.
// Before each cut, the hub checks which of a large fleet's distant links have stalled (stall_check.go), so that no ranking waits long for those.
//
// Hubs that are 50 ms apart or more are taken to reach each other over that line too. The leader then shares it like this:
//
//   - Heartbeats and votes between hubs: the line at once. Nothing else may queue in front of them.
//   - Entries to commit: up to nine tenths. 200 KB take 0.9 s of 2 Mbit/s. They get six tenths while the links have anything but
//     photos to send, except from just before a cut until its ranking is out.
//   - A hub that is catching up, and other copies between hubs: up to half, and nothing from just before a cut until its ranking
//     is out.
//   - Acknowledgements to cloudlets: up to half of what is left.
//   - The ranking's messages: the rest.
//   - Calls, then photos: what the ranking leaves. After waiting 4 s and 10 s, they get an eighth.
//
// Without `hub_line`, nothing is paced between hubs, and a large entry can delay the heartbeats. Hubs that are 300 ms apart or
// more then wait about 2 s for a silent leader, not 1 s. Neighbours behind one declared terminal also share each change of the
// catalog, which then crosses the terminal once (handround.go).
//
// # When the leader changes
//
// Each cloudlet keeps a session with every hub that does not lead, which standby.go describes.
//
// The leader also names its successor: the first other hub, by ID, that has caught up. Followers stand for election in that
// order. Before each cut, the leader tells the successor what it has asked each cloudlet. At the cut, each cloudlet sends the
// successor four signs of life, of which two are copies of its answer unless that is a long push. Two more copies follow if the
// leader has acknowledged nothing within 1.5 s. A large fleet also repeats a short answer twice to the leader (repeat.go).
//
// If a copy is missing, or another hub is elected, the ranking takes one more round trip.
//
// The new leader first calls the cloudlets whose copies it lacks. On a declared `hub_line` it spaces its calls, so 2,000
// cloudlets have all moved after a few seconds. A cloudlet sends no copy while it has under a quarter of its budget left, or if
// its link runs over TCP and UDP reaches no follower.
//
// # What an idle link costs
//
// In five minutes, both ways, keep-alives take 640 IP bytes: one goes every 25 s, since some NATs forget a mapping in 30 s. An
// answer to every third takes 210, shows a dead hub within 80 s, and carries the clock. Two datagrams to each follower before the
// cut open the NAT, and take 220. Keys and repeats take 160. The successor's copies and knocks add 300 or more.
//
// # Difficult networks
//
// A cloudlet answers each trouble by itself:
//
//   - When the link is cut, it keeps its connection for two epochs, within 30 to 150 s. Then it keeps dialling, on about a
//     quarter of its budget.
//   - When the leader changes, it moves when the new leader calls. Behind a NAT that may be only 15 s before the epoch's end, or
//     when it misses an answer.
//   - When a NAT's mapping dies, it sends from a new port after 4 s.
//   - When DNS is down or wrong, it tries the last answers, kept in `dir/hub-addresses`.
//   - When the MTU is small, it shrinks its packets from about 1,000 bytes to 576, within about 20 s.
//   - When UDP is blocked, it tries TCP after 8 s, which is slower under loss, and returns to UDP when it can. If its leader then
//     falls silent, it tries the other hubs after about 2 s.
//
// A cloudlet links through up to three neighbours (relay.go).
//
// # Security
//
// One handshake (handshake.go) proves both ends' enrolled keys, with no certificate or wall clock. An unknown or revoked key gets
// no reply. Followers and neighbours can drop or delay packets, but cannot read or change them.
//
// Keys that are stolen later do not open recorded traffic, but the exchange is not post-quantum. Each packet shows which cloudlet
// is speaking. Someone without a key can still do some harm:
//
//   - Whoever knows the start of a cloudlet's public key can draw 38-byte replies to any address, on a sixth of the budget and an
//     eighth of the daily cap, and so delay the cloudlet's return after a restart.
//   - Whoever sees the link's packets can replay greetings within the same limits, make a silent cloudlet look missing for
//     `budget`, and divert the hub's packets until the cloudlet next sends.
//   - Whoever can delay packets can shift a cloudlet's clock by half the delay. A link that is slower one way does the same.
//   - Whoever forges a neighbour's address can use up a cloudlet's share for neighbours and photos.
//
// # Limits
//
//   - A node that loses both records of what it has spent gets a new budget. A cloudlet that cannot write beside its key warns,
//     and has only one record.
//   - A node that crashes several times in an epoch, or a cloudlet whose record is damaged, can be silent for 1.1 epochs. So can
//     a hub that has lost its record, on a busy link with a budget under 64,000.
//   - Over TCP, a quarter of the budget, up to 32 KiB, is kept for the kernel's resends. A frozen process on a cut link can
//     overspend by 3,600 bytes.
//   - DNS lookups, and the kernel's replies to failed TCP connections, are outside the budget. An undeclared terminal has no
//     budget.
//   - The first burst into an undeclared line overflows it once. A link that slows sharply during a photo delays one ranking. A
//     hub whose machine stalls may send too slowly for about 30 s.
//   - A message may have 8 MiB. More than 16 MiB waiting, or a malformed packet, closes that connection.
package link
