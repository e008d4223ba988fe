// Package scene sorts life-safety calls into rows, one for each household, and groups the rows into scenes, one for each place. It does no I/O and reads no clock.
//
// Rows are a function of two sets, messages and decisions, so any order of arrival gives the same rows,
// and two nodes' sets merge by their union. Two rules outrank all others: every word from a person
// in danger is in a row, and no row mixes two households. In doubt, a message gets a row of its own.
//
// [Rows] computes everything from sets that fit in memory. A caller that keeps them on disk takes the same steps:
//
//  1. Keep one reading of each message, by [Message.With], and note on it each decision that names it, by [Marks].
//  2. Give one sender's messages to [Sort]. It says which of them stand, and returns that sender's part of each row.
//  3. Where parts have the same Sign, find the one that leads, by [Part.CompareAsLead], and let the others [Part.Follow] it.
//  4. Add up the parts that have the same Row, with [Row.Add], and call [Row.Show].
//
// A new message or decision changes only the parts of the senders that it names. [Row.Add] also takes a part
// away, so one more caller in a crowd costs no work for the others.
//
// A [Set] groups the rows that are not closed. It knows each only as a [Member], and changes none.
//
// # Which row a message joins
//
// A tick is the form's box for danger. A correction lowers a row's urgency if it gives a lower `people` or less water. Its words
// can also name another danger or fewer people, if they mostly repeat the call or have a word such as "sorry". A plea that is
// edited on the form replaces all its points. Nothing but an all-clear lowers a row of over 50 messages.
//
// One device may serve many people, and one pin many households. So a call joins an existing row (household.go) only if:
//
//   - The call corrects that row's call, without moving away from the row's other calls.
//   - The same device repeats the row's address, contact or words, and gives no other place, flat or contact. The same pin is
//     enough only for a plea that adds nothing, and never from the form.
//   - The call comes from a bystander in a crowd.
//
// A text message's own number joins two pleas only if both are about their sender.
//
// A second plea without a place, such as "My father is not breathing", heads its own row (kin.go). Two rows of one device are kin
// if nothing sets them apart, and at most one began with an address or a good pin. They share a scene if one has a place. Each is
// closed by itself, and shows these messages of the other, marked `filed_elsewhere`:
//
//   - The row with the place shows the other's pleas. It reopens, and gains their points.
//   - The row without a place shows the message that gives one, but is not drawn there.
//   - Both show later messages. Such a message reopens the row with the place only if both were closed.
//
// By SMS, a later address fills the relative's row if it plainly places that person, as "He is at 40 Oak Avenue" does. One that
// may be either's, such as "12 Elm Street, my kids are here too", heads its own row.
//
// By SMS, any of a number's last eight rows can be kin. Any other device may change hands, so only its calls back to the last
// with a place count. `same_sender` leads to a device's newest rows, or from an older row to the next seven. A device with over
// 500 messages may have a row too many.
//
// A message that arrives before its call starts a row, and later moves into the call's row. The old ID then leads to the new row,
// but closes nothing there.
//
// # Later messages
//
// All that a device writes goes to one of its rows and reopens it, from five minutes before a call until three hours after its
// last row was closed. So does a correction at any age. After that, a call or a possible plea begins anew, with the words of the
// five minutes before it, and has nothing of the old row's.
//
// A message under another `reporter` joins only if it has both the row's address and its contact. A later message can do more:
//
//   - A place or contact fills what the row lacks, if it is plainly about that row. Otherwise it starts a second row, whose
//     `follows` names the call.
//   - An all-clear, or taking the call back, marks the row `all_clear`, if it is plainly about that row and ends every call in
//     it.
//   - A grave message, such as "My mother cannot breathe", starts its own row, since a stranger's message would look the same.
//     The two rows are kin.
//   - An unrelated one, such as "A tree is down", only shows in the row, if the row has an address or a good pin.
//
// A cloudlet reads each message by itself, and relate.go relates it to the rest, so these rules hold wherever the sender writes.
// There are two exceptions. An all-clear marks a row only at its call's own cloudlet, and a text message or an import at another
// cloudlet fills nothing, since it may be older than the call.
//
// A destination fills no row, nor does the address of somebody whom no plea mentions. A sender's pin does not place a relative
// who has an address.
//
// An import that only adds a note to a plea is no new word of its sender's, unless the note is a plea itself. A message that is
// taken back takes its place and contact with it. Adding a photo reopens nothing, unless the photo gives the first position.
// Where the order of two messages is unsure, the danger stands.
//
// A message is plainly about a row if it corrects the row's call, or has the row's address or contact. If the device has only one
// row, two more messages are plainly about it:
//
//   - A bare place or contact, such as "we are at 12 Oak Street", if every message since the call was about the danger or the
//     rescue. Kin count as one row here: the place fills the newest, unless it says whose it is, by "we" or "he". A stranger who
//     shares the `reporter` could fill the row in this way.
//   - An all-clear, unless it is from the form, or the row has messages from another cloudlet. An all-clear's pin can also choose
//     among several rows.
//
// # Crowds
//
// Bystanders of one event share a row, which has `crowd` set, and their repeats leave the row acknowledged. A call is a
// bystander's only if all of these hold:
//
//   - Its event has about ten reporters or more, and reaches at most 500 m. The call names that building, or has its pin there.
//   - It uses only words that any bystander would: "Pelican School collapsed, many people trapped". A word such as "we" or
//     "grandma" gives the call its own row.
//   - It has no tick, contact, address, flat or answer to the form's questions.
//
// Before the event is known, bystanders share a row only if they send the very same words about one named building.
//
// # Possible pleas and unread texts
//
// A message that is no call but may be a plea is doubtful. Unless its sender has a call, it stands for a household, and the rules
// above hold as if it were a call (possible.go), whether or not anyone has decided on it. Its sender is followed from five minutes
// before until three hours after, or for longer once somebody acknowledges the row. A bare address just before it fills the row.
// A yes makes the row a call's, with the same ID, and moves no message. A no ends the plea. A correction that is no answer leaves
// the row in its place. Rows of one chance are listed as they reached the hubs. A message whose text is still at its cloudlet when
// its sender says no gets no row, and a row that a commander has answered is among the calls too. A muted sender's messages are
// not listed.
//
// The list of possible pleas may go unread for hours, so other rows of the same device show its messages as `filed_elsewhere`:
//
//   - A call's row shows those of the three hours before the call.
//   - A row that has a call, or that a commander has taken up, shows those that come later.
//   - A possible plea shows the next one, if that may put the same people at another place.
//
// A row without a call is itself among the calls if it may give the place of such a row, which its `follows` names.
//
// A text in an unknown language is sorted in the same way, and starts a row under `/v1/calls?kind=unread`. The next such text
// joins it, unless it is from the form. If the text has a tick or a contact, or comes from a caller, it is among the ordinary
// calls. No all-clear marks the rows of a caller who has sent such a text.
//
// Messages of format 8 and before keep the rows that those formats gave them (unfollowed.go).
//
// # Decisions
//
// mark.go derives a message's state from the decisions on it.
//
// A decision of any kind gets 409 if the row has changed since the version that it names as `seen`, in any of these ways:
//
//   - The caller has written, in this row, or without a place in another row.
//   - A colleague has closed or reopened the row, or given it an owner, a ticket, an answer or a note. Notes alone do not stop a
//     further note.
//   - A decision has come from a node that was cut off.
//
// If people decide on both sides of a cut, a call is closed only if a closing's author saw each reopening, assignment and answer.
// Those that were undone do not count, nor does an assignment whose owner was removed. A closing beats a bare acknowledgement.
// The row has `conflict` set until a commander decides again, whichever of its messages each side had, as it has after a restore.
// Until then its scene has both teams, if each side sent one. A crew's report settles no conflict.
//
// A site may have only part of a row. Suppose that Ana calls at p1 and corrects her address at p2, whose staff see the correction
// as a row of its own. If they assign, answer or reopen that row, her call is no longer closed at the hubs. If they close it, her
// call stays as it was, since they never saw it. If the hubs close her call, p2's row closes too.
//
// # Scenes
//
// Nothing is stored for a scene: its owner is that of its rows, and a decision on it is one decision on some of them. Rows share
// a scene (spot.go) if all of these hold:
//
//   - They give the same house, street corner or named building as their own place, and no different sort of street, town or
//     postcode. Any unknown name in a text, even its sender's, may be a town.
//   - Both or neither give a direction, and whatever else stands in the address or next to it, as package address finds it.
//   - They are in one district.
//   - Their positions fit: within 2 km for an address, and 150 m for a building, plus their errors. A call without a position is
//     taken to be within 5 km of its cloudlet. So is one that the gazetteer alone puts over 20 km from there.
//
// A call that fits two scenes joins neither, unless it has a good pin at a building. A call without any place joins the scene of
// its device's kin or call, if just one of those has a place. One with a team stays apart from a call that has none, which must
// not look assigned.
//
// In doubt, calls stay apart, and each scene lists the other as `nearby` (nearby.go): it has the same address or name within 20
// km, a good pin on the same spot, or a call that may be the same household's. If either has no good position, the 20 km are 200,
// since its sender may have fled.
//
// A scene without an exact position has that of a closed row which would be in it, unless two of those disagree.
//
// A scene's card quotes the message with the gravest sign, and gives the reasons of all its households: one with 2 people and
// one with 3 children make "3 people or more", since both may speak of the same people. Waits are counted in steps of 10 s. The
// ID `S-p1-4` is that of its oldest call, `C-p1-4`, so it changes when that call is closed.
//
// A scene with an owner has `news` until a commander decides on each of its `unread` calls, if only by a note. An undo does not
// count, nor does a note or a ticket without `seen`. A call is unread if:
//
//   - It is new, or its caller has written, since a commander last decided on it.
//   - Its decisions conflict.
//   - Its crew has found nobody, and still has the scene's other calls.
package scene
