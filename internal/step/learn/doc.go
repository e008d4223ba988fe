// Package learn keeps the catalog true to the evidence: it founds, extends,
// merges, splits and fades events, and carries out commanders' rulings.
//
// Each call groups the evidence afresh, without regard to the catalog. Names are unique
// only locally, so each report is first given to a neighbourhood (atlas.go, locate.go).
// The neighbourhoods are then grouped in parallel, each by itself:
//
//  1. Names that are used in one area and little elsewhere become local names (localnames.go).
//  2. Precise pins are explained as a mixture of events and a crowd (crowd.go). One
//     likelihood (model.go) joins, splits and admits them (fit.go, join.go, gather.go).
//  3. Ground where a kind is far denser than usual is one event (area.go), and kinds
//     at one place may be one incident (scene.go).
//  4. Unless the crowd is noisy (noise.go), events take the reports that name them. The rest are
//     grouped by name (unpinned.go), and small groups join the events that they tell of (adopt.go).
//
// Linking then gives the reports that no pin places to their events, across a whole region (link.go).
// Some rules come last, and hold whatever the odds have said (troubles.go, households.go, streets.go, shelters.go, sites.go).
//
// The groups are then reconciled with the catalog, which changes only where the
// evidence is clear (reconcile.go, entry.go) and whole (absence.go). No event gains
// another's reports unannounced (transfers.go, counted.go), or takes a far scene's (namesakes.go). No trouble takes another's ID (usurpers.go).
// All arithmetic is in integers, and nothing depends on the order of a map or of goroutines.
//
// # What is one event
//
//   - An area is one event, of any size, where a kind is four times as dense as usual. A named building in the area stays its own
//     event. Two named floods with thin ground between them are two events.
//   - Related kinds at one place join. The injured at a burning school join the fire, but the sick at a blocked road get their
//     own row. So do the injured at a building that lacks water.
//   - Two unrelated troubles stay apart, however many reports mention both, if each has eight reports that tell only of it, and a
//     sixth as many as the other. Two that both cover ground need only three each. At one scene, that leaves out needs, and two
//     kinds that are both related to a third. A crash or a blast is one event with the fire, leak or blockage on its spot that goes by its name.
//   - A group that only some guesses give a kind has none.
//   - Households stay apart if they give different addresses, or are each in danger. Pinned pleas in different places are not
//     joined by a name that is no landmark's or address, such as a chain store's.
//   - "The shelter is on fire", with no pin, is at its cloudlet. It joins a shelter elsewhere in town if six witnesses, and at least as
//     many, pin that with the same words at that cloudlet, and nobody at the cloudlet sees the fire or is caught in it.
//   - Eight people who tell of one kind at one cloudlet, and give no place, count for the event in its town that has three quarters
//     of that kind's placed reports there. If there is none, they make an event at the cloudlet, good to 2 km. They do not if they are
//     under a quarter of that kind's reports there, or fewer than those of other towns' events, or if three other kinds there
//     each have half as many, as at a shelter. The trapped and the hurt
//     join no other place's event so. An event over 5 km off takes no more than it has placed reports there, and closed reports
//     draw none. The event at the cloudlet has no position if a sixth as many there, and three, tell of other towns' events.
//     Such reports join no named building's fire if they began after half a window's silence.
//     Their event gets no ID or owner from an event that was placed elsewhere.
//
// A pin whose error is over twice `scene_m` is coarse.
//
// An event enters the catalog at a third of the last ranked score, in the top 25 or its district, and fades out at a tenth. A
// lone report becomes an event only if it would be ranked. So do up to four reports with fewer than two pins. A scene with two
// witnesses enters however light it is, if a namesake in another town would take its reports. The catalog holds 2,048 events, or
// more if the rankings need them.
//
// A neighbourhood is the land around cloudlets that stand within about 40 km of each other, or around all of a city's. The sites
// in `fleet.json` decide it. An edge never cuts an event's ground. Neighbourhoods with no gap of 300 km between them are a
// region, and no other region changes its groups.
//
// A report that its pin does not place joins the likeliest event in the region, by its kind, names, town, pin and cloudlet. It
// adds to that event's score, and neither moves it nor joins it to another. Two scenes with witnesses are one event only if their
// ground connects.
//
// A region is noisy once about five events are seen to be pinned from elsewhere, or it is evacuated. There a lone pin may be
// wrong, and may join an event across town. In any other region a pin is believed.
//
// # Matching a report
//
// A report counts for the likeliest event that it fits, of its own or a related kind. It fits by:
//
//   - A precise pin inside the event, unless the pin is at the edge, and the report names another landmark.
//   - One of the event's names, with at most one typo, unless the report gives another town, or other places have the name too
//     and the pin lies elsewhere.
//   - One word of the landmark, as in "old Pelican", unless another landmark has the word, or the pin lies elsewhere.
//   - A street of a flood or the like that covers ground, only if the cloudlet is within 5 km of that, or the street is its usual name.
//   - The event's town, unless the report gives its own house or building, and the event is no flood.
//   - A coarse pin around the event, unless another event is nearly as likely, or the report names another place.
//   - Its kind alone, unless over a quarter of that kind's placed reports at the cloudlet are of other events. An event at
//     the cloudlet itself comes first.
//
// A point that many unrelated reports share, such as a form's default, is no pin. A carried report without a position goes by its
// names alone. An event that only a district ranks takes reports from other towns only if they give its town, or a whole name
// that no other place has.
//
// # Where an event is drawn
//
// `location` is the middle of the event's pins, or its listed place. `extent_m` covers the pins, the place, or the error of
// coarse pins. `location` is null if the only pins were sent from home or are worse than 8 km.
//
// A wide event also has an `area` of circles. An event over 10 km across gives its `densest` parts, as up to five circles. A
// title is the kind and the commonest name, or else the nearest listed place: "Fire at Cypress School", "Fire 6 km NE of Jacmel".
// A wide event goes by its town if an eighth of its reports give that, and by no street that under about a fifth give while a listed place is near.
// Two events may have the same title.
//
// # IDs
//
// An ID is never reused, and means one event for ever.
//
//   - When a faded event returns, it gets its ID back if kind, place and name agree. The hubs remember every event that was ever
//     ranked, and the last 512 others.
//   - While cloudlets that gave a quarter of the score are missing, the event may grow, but does not fade, merge, split or move.
//     Unless the event is an area, the missing cloudlets' share halves every two windows, so this protection ends.
//   - When two events prove to be one, a live ID wins over a faded ID, and otherwise the heavier event's ID wins.
//   - In a noisy region, a light event's reports can look like a heavier one's, misread. If the kinds are unrelated, the two do
//     not merge. The lighter keeps its row while it has several witnesses, and otherwise fades.
//   - When one event proves to be two, the larger part keeps the ID. The other part must rank, or be a third of the whole, in two
//     epochs running, or in one epoch for the top 5.
//   - When all its senders correct the kind, the event keeps its ID and rulings, unless it is closed or its reports are only
//     sampled.
//   - When another trouble matches a waning event, it gets its own ID. Until an event is as heavy as at its height, it takes no
//     kind that it lacked then, unless that is its cause. However heavy an unrelated trouble is, it gets no ID whose reports
//     surely tell of another. Only casualties, and what a crash or a blast brings, may rename an event or be renamed. Three reports of
//     casualties that no witnesses have placed keep their ID and row beside a later hazard that they do not mention, if that is pinned over 5 km off,
//     at other cloudlets, and is no failure of a bridge or the like.
//   - When witnesses pin its name somewhere else, that is another event. Once three senders have pinned an event, its ID stays on
//     ground that connects with theirs, and it merges with an event on other ground only by a ruling. Once all its reports are from
//     other towns' cloudlets, and none places itself there, they are another event. They are not if they name its bridge or dam from
//     within 30 km, or a quarter of the places that their cloudlet hears of are in its town.
//   - When the lexicon or gazetteer changes, the event follows its reports. If two events merge, and loading the old file does
//     not separate them, a split by name does.
//   - When a merge or an alias is undone, the old IDs return, unless pins have since shown that the alias was right, or a
//     commander has ruled on the merged event.
//
// The hub refuses a split at once if the event has faded or was merged by a ruling, or if its newest 100 reports show that the
// name or position would not divide them. If they are under 12, or it cannot fetch them within 3 s, it records the split, and the
// next ranking says what became of it.
//
// A split waits for any missing cloudlet that reports the event, unless both parts are plainly there. After half a window, the
// split also waits until its parts plainly lie apart. For a split by name, 12 reports are enough. So they are for a wide event,
// if they lie about where the event did.
//
// A later report that would suit both parts goes by the ruling's position or name.
//
// # Announcements
//
// Every merge and split is announced, but fading is not. A few reports also change events whenever the catalog changes, and each
// ranking counts them exactly in `moved`.
//
// Where reports go to an event over 2 km off their own ground, that split has a note, and hands down no owner or ticket.
//
// A move that takes a quarter of one event, or makes up most of another, is also announced as a `split`, which ends no ID. For an
// unranked event the quarter is only estimated, and a move of most of the reports that it was ranked with is announced too. With
// up to 1,000 reports in the window, a move of three reports is announced.
//
// # Limits
//
//   - While the ranking has room, a report with a wrong pin or a new nickname takes its own row, until another report links the
//     two. So quiet hours bring several merges, and quiet districts show some events twice.
//   - In a noisy region, up to three reports without two witnesses get no row if they may well be of a larger event, and lose a
//     row that they had. A lone report with neither a name nor a pin at its scene gets none. That does not apply to a pinned
//     house, or to a sender in danger who sets a pin.
//   - Among over 300 reports, a lone one without a pin gets no row although there is room, unless it gives an address. A plea is
//     still a call.
//   - A light scene with under two witnesses can lose its reports to a heavy namesake in another town.
//   - A fleet with one site, or none, is one neighbourhood however wide its reports lie.
//   - Evacuees who pin their homes close together can copy an event.
//   - With `hub_line` and many busy cloudlets, the first rankings lack some districts' leaders, since each of those must get the
//     whole catalog. The heaviest come first.
//   - Reports with neither a place nor a name count under no guard. So their event waits for the next Learn, and `unresolved`
//     says nothing of them.
//   - With no pins at all, only about half of the events are shown exactly once.
//   - A few reports in a hundred cannot be placed, which can decide near ties.
//   - Two events of one kind become one if they lie within about 180 m, if they lie within 1 km and go only by the same building,
//     or if their names differ by one letter.
//   - A second trouble at a scene can be taken for part of the first, while it has under about a twelfth as many reports.
//   - A trouble that the lexicon lacks is told from another at the same spot only by a word that most of at least 16 reports use.
//   - Places of one name in one town become one event, if each has one pin or there are over seven. Conversely, a few families
//     who tell of one fire from home each get a row.
//   - An unlisted "First Baptist Church" can be one event in two unlisted towns that share a cloudlet or an import, until three
//     reports give each town.
//   - A wide event takes in the households of its kind on its ground. With under about 30 sampled pins among other troubles, it
//     may be found in parts, or be only `unresolved`.
//   - An area needs over one report a square kilometre, or 40 for medical needs, supplies, buildings, trees and animals.
//   - An event with no position, whose reports were carried to another cloudlet, can take that cloudlet's district.
//   - Without sites in `fleet.json`, a shelter's pins may form an event, and reports without pins cannot tell two towns'
//     namesakes apart.
package learn
