// Package board serves the commanders' live page. The page is the same for
// everyone and holds no data: it reads the API with its viewer's token.
//
// # What the page does by itself
//
//   - A tab keeps its token until it is closed. The header says STALE if a ranking is 10 s overdue, or the page has waited 4 s
//     for data.
//   - The alarm repeats every 5 s, on every page. A scene that only moves up makes no sound. Each unread message with
//     a sign of danger sounds once it is among the five that Live lists for scenes with a team. So does any from a call with such
//     a sign that had been closed.
//   - A decision on calls is sent again for 8 s while the hubs change their leader.
//   - Districts that share a name are shown with their IDs, and a notice must name one of them.
//   - With a token for several districts, Live has the five gravest scenes of them all, and the ranking of the first.
//   - Rows hold still for 10 s under the pointer, and for 30 s during a selection or in a long list. The keyboard stays with its
//     row.
//   - A decision on many calls leaves out any call whose history is too long for the list.
//   - A question on several calls is held back until each open one has been on the screen.
//   - What was typed into a question that a conflict has closed is kept for ten minutes, for that call, scene or incident.
//   - A search of the calls covers the possible pleas and unread texts, and says how many it could not see. The header says "No
//     open calls" only when those lists are empty too, and no district is silent.
//   - Live lists the 25 heaviest late events, and each district its own.
package board
