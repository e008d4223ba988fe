// Package alarm sends a cloudlet's life-safety calls to the hubs.
//
// It stores nothing that sending needs. On each link the hub says which calls it has, in a call.Cursor,
// and the log is read from there. The cursor moves only in the hubs' ledger, so no crash
// at either end can lose a call. Little waits on the link itself, so the order of calls
// is chosen as late as it can be.
//
// # What goes first
//
// A quiet cloudlet sends each call at once. After eight messages at more than one a minute, it gathers messages into packets
// (schedule.go), and each waits at most this long:
//
//   - Someone who may be dying: nothing.
//   - A tick, whose sender ticked the form's box for danger: 1.5 s.
//   - Any other call, or a caller's later message: 3 s.
//   - A possible plea, or a caller's report about something else: 15 s.
//   - A caller's message at another cloudlet: 30 s, or 90 s if it only reports other people's trouble. On a budget of 12,000
//     bytes, up to 100 s more.
//
// Calls about someone who may be dying go first (grave.go), with what their senders wrote just before, and any address or
// contact that they add. Ticks go next.
// The hub commits them in the same order. One message in eight is the oldest that waits, and a quarter of each commit is the
// hub's backlog, so no call waits for ever.
//
//   - Ticks leave a 24th of the link's budget unused, and ordinary calls and staff decisions leave twice that, so that a graver
//     call finds room. On 12,000 bytes, a 24th is two such calls in five minutes. It is never over 2,000 bytes.
//   - A device has eight such grave calls of each kind, and earns another each minute. Its further ones wait their turn.
//   - A cloudlet notes its grave calls as they come (lookout.go), also during a cut. After a restart, it reads from both ends any
//     reports that it had yet to read.
//   - Among ordinary calls, every sender's first goes before anyone's second. Waiting calls take up to 85% of the link's rate,
//     and the board counts them.
//   - A device that sends calls without pause is a flood. It gets a twelfth of the budget after its first eight messages. Its
//     rows are listed last, but for its first eight about someone who may be dying, and one decision closes them all. Its repeats
//     travel as a count. At over 100 repeats in 30 s, that can be too high after a bundle is loaded.
//   - Past three quarters of a daily cap, floods and calls of over 500 bytes share a twelfth of the cap.
//   - A text of over 1,500 bytes loses its middle.
//   - Answers and notices take about an eighth of a budget at most, which on 12,000 bytes is three or four long answers an epoch.
//     Word that a call was seen follows them, at most every 20 s.
//
// # Crowds and possible pleas
//
// Each cloudlet sends a crowd's first eight calls, each more urgent call, and every 15 to 30 s the newest call with an exact
// count. The other texts are among the event's reports.
//
// A cloudlet sends ten texts of possible pleas an epoch by itself (doubtful.go), the likeliest first, and can save up sixty. Of
// each further one it sends about nine bytes, and `counts.unfetched` rises too. When a commander opens the list, the hubs fetch
// the texts that belong on that page, with up to 16 of each sender's other messages. The request waits up to `wait` seconds for
// them, by default 6, and a later text shows at the next reading.
package alarm
