# Feeds, exports and event pages left things out, or showed too much

**Found by.** Model testers, with the scripts below. Only the names of `maps_hide_withdrawal` and `event_page_drops_long_reports` survive, so their causes come from reading the code.

| Script | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| `viewer_reads_renamed_name` | Viewers read a person's name in a renamed title. | Only titles of crest's own shapes were checked. | Every word of a redacted title must be crest's own, an everyday word in lower case, or a part of what is surely a place. A first version lacked the everyday words, and hid "Heron School collapsed". | `redact.TestNoWordingOfATitleShowsAName` |
| `revision_changes_for_feeds` | One CAP message differed between hubs. | Redaction went by the newest gazetteer. | It goes by the revision's own. | `api.TestARedactedRevisionIsTheSameAfterAPlaceIsAdded` |
| `timeline_loses_steps` | A call's earlier reopenings, and open unread rows, had no line. | Only the present state was read, by a query that leaves out unread rows. | Returns come from the row's whole history, and unread rows are listed too. | `api.TestTheTimelineKeepsEachReturnOfACallAndHasUnreadRows` |
| `event_page_drops_long_reports` | A complete page lacked a long report. | The cloudlet sent an excerpt, which the hub read as being of no event. | An excerpt is marked, and the hub takes the cloudlet's word for it. | `outage.TestAReportThatIsTooLongForItsLinkComesShortened` |
| `cot_keeps_resolved_event`, `maps_hide_withdrawal` | A map kept a false event as number 1, and showed a withdrawn call like any other. | The feeds said nothing of either. | An event that has left gets a marker that is stale at once. A call's marker gives its all-clear. | `api.TestAMapLosesAnEventThatHasLeftAndShowsAnAllClear` |
| `drill_calls_look_real` | Six feeds of a drill had no mark. | Each format had to think of it. | Every reply has a header, and each feed a mark in its content. | `api.TestEveryFeedOfADrillIsMarked` |
| `area_beyond_180` | Longitude 180.006. | Circles were drawn on a plane. | They are cut at the date line. | `api.TestAnAreaIsCutAtTheDateLine` |

The same tester's leads were right too: a spreadsheet converted `TRUE` and `Jan 5` and ran `x;=1+1`, 1,000 indented rows got 413, `pinned=false` listed pinned incidents, and an `expires` at `+24:00` gave 500.
`api.TestASpreadsheetTakesNoWordsForAValueOrAFormula` and `api.TestRequestsAsProgramsWriteThem` show those.

**Cost.** A viewer loses a commander's harmless title if it has an unknown word. One byte for each report of an event's page on the link. The first reader of a CoT feed has the hub read up to three epochs' rankings.
