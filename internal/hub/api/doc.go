// Package api is the hub's HTTP interface: rankings in every format, events,
// announcements, rulings and the board. docs/api.md describes it.
//
// # Tokens for districts
//
// scope.go applies a token's districts. A limited token's lists hold only its districts' events, incidents and calls. Its stream
// follows its first district, unless `?district=` names another. The token gets 403 for another district's things, the top 25,
// rankings on demand, photos that only a past ranking shows, and rulings that hold everywhere, such as a mute or an alias.
//
// An event's reports leave out those that lie in other districts, and `elsewhere` counts them. Sample texts from other districts'
// cloudlets are redacted. A call's row leaves out a message that belongs to another district's row. A responder's report from
// across a border is pinned in the responder's first district.
//
// The token still sees the fleet, the gazetteer, the titles of events that reach into its districts, and the IDs of related
// calls. It also sees a call without a position, if the call's cloudlet has moved or has no site.
//
// A revoked token stops at once, even in the middle of a request. A hub that has not heard of the revocation yet commits nothing
// for that token.
//
// # Feeds
//
// Every format names its epoch, the missing cloudlets and what is unresolved. Pinning an event or filing a responder's report
// adds nothing to a ranking's feed. A ranking or a list of calls takes these endings:
//
//   - `.csv`: a row for each event. Text that a spreadsheet would run or convert gets a leading `'`, and so does a formula after
//     a semicolon. `?download` adds a byte-order mark.
//   - `.geojson`: a point, an area or a null geometry for each event.
//   - `.kml`: KML 2.2, for a network link in Google Earth or ATAK.
//   - `.cot`: Cursor on Target, an event a line. Ranked events (`a-u-G`) go stale after three epochs, or as soon as they leave
//     the ranking. One without a position is a `t-x-crest`, which no map draws, and the others' remarks give its rank. Calls
//     (`a-n-G`) go stale after 5 minutes, and a closed one is deleted (`t-x-d-d`) at the next poll.
//   - `.cap`: a CAP 1.2 message, which expires after three epochs. `/v1/alerts.atom` has a relative link to it, which is right
//     behind any proxy. Only the latest regular ranking replaces earlier messages. A complete, empty ranking is a `Cancel`.
//     Urgency, severity and certainty are `Unknown`.
package api
