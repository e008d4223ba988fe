# A lone report of an address got no row, although its district had room

- **It showed** so: Among 300 reports or more, "House on fire at 12 Oak Street" without a pin made no event. In a region there are always that many, so an empty district stayed empty. A plea was still a call.
- **Cause:** A name that one report uses was taken for a stray word, [unless that report had a pin](bug-lone-phrases-fill-rows.md).
- **Fix:** A lone report of a known kind that would be ranked also keeps its name if that is an address.
- **Test:** `events.TestALoneReportWithoutAPinGetsARowForItsAddressWhereThereIsRoom`.
- **Tried and failed:** "Give a lone report without a pin a row for its address or landmark" took landmarks too. The real West Texas tweets then gave rows such as "Explosion at Morris Bridges". That part stays open, as `lone-landmark-gets-no-row`.

| Seeds 44001 to 44003 | Before | Addresses and landmarks | Addresses |
|---|---|---|---|
| Lull: districts' rows in 36 epochs | 10,180 to 10,424 | 14,504 to 14,920 | 12,931 to 13,116 |
| Lull: their share of chatter | 4.8, 5.4, 6.4% | 4.2, 4.8, 5.8% | 3.7, 4.4, 5.3% |
| Lull: needless changes an hour | 15.7, 15.7, 13.3 | 20.0, 18.3, 18.3 | 16.0, 15.3, 14.7 |
| Night: districts' leaders shown once | 87.4, 85.3, 89.9% | 87.9, 86.1, 89.5% | 88.1, 85.8, 89.9% |
| Peak, first seed: districts' rows in 12 epochs | 27,447 | 30,584 | 30,376 |

The share of chatter falls only because there are more true rows. The cost is a tenth more rows at the peak, which the hubs store and send to each other.
