# A district's token read and changed another district's things, and lost its own

**Found by.** A model tester, with the scripts below.

| Script | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| `district_reads_others_call` | A row's history gave the words, phone and pin of a row in another district. | A later message can stand in two rows, and only whole rows were checked. | A message that is placed in another district, and that a row there shows, leaves the history, the latest text, the contact and the photos. | `api.TestARowQuotesNothingOfAnotherDistrictsRow` |
| `district_searches_others_call`, from a tester of that fix | The row still gave that message's head count, and a search confirmed its words. | Only quotations were taken out. | Counts, urgency and searches go by the messages that are left. | The same |
| `district_alias_takes_event` | `add-alias` merged another district's unplaced event, which the token then resolved. | Only the events that a ruling names were checked. | An alias holds everywhere, like a mute, so it needs a commander of the whole region. | `api.TestALimitedTokenGivesNoEventAnAlias` |
| `district_reads_others_reports` | An event's page gave senders and pins from across the border. | Only the event's home was checked. | The page leaves those out and counts them. Samples from other districts' cloudlets are redacted. | `outage.TestADistrictsTokenGetsNoReportFromAcrossItsBorder` |
| `district_pins_elsewhere` | A responder pinned a report in another district, and could not read it back. | It was allowed so that the responder would be heard. | The report is kept in the responder's first district, where the region's board shows it too. | `api.TestAReportAcrossABorderStaysInItsAuthorsDistrict` |
| `district_loses_own_event`, `search_lacks_district_rank` | A faded, unplaced event gave 403 to its district. A district's leader had no rank in a search. | Four places each worked out an event's home, and the catalog forgets who heard of a faded event. | `Ledger.Homes` is the one place, and falls back on the incident's home. A search gives `rank_in`. | `api.TestAnEventWithoutAPositionKeepsItsHomeAndShowsItsRankThere` |

`api.TestEveryRoleWithAndWithoutDistrictsOnEveryRoute` holds thirteen sorts of token to a table of what each may do.

**Not chosen.** Refusing only an alias that names another district's event today. The alias would take tomorrow's reports of that name too.

**Cost.** A district's commander must ask the region's for an alias. A district's list of calls reads each row's related rows.
