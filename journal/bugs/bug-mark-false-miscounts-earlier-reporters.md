# A mark-false miscounted the reporters whom new ones must outnumber

A model tester found four ways, with the scripts below. All are right now.

| Script | It showed | Cause |
|---|---|---|
| `mark_false_counts_former_reporters` | 50 new people could not bring back a row of 3 | The census counted 97 who had taken their reports back before the ruling |
| `mark_false_counts_every_forward` | 30 witnesses could not bring back a row of 1 | It counted each of 100 forwards |
| `retirement_lifts_mark_false` | 2 people beat 30 | The 30 went with their cloudlet or its disk, which passed for their having faded |
| `muting_hoaxers_lifts_mark_false` | 1 person beat them | So did muting them |

**Fix.** A census counts as the ranking does: only senders whose closed report still stood. The state remembers that number (`Closing.Had`) for as long as the event's newest sampled report would be in the window.
If the censuses may have been taken too late, after a loss, the row's last count stands in.

**A wrong guess.** The first fix took any census under the row's count for a loss. Two older tests failed: people who withdraw just before the ruling, or whose reports fade, lower it too.

**Tests,** in `test/rulings`: `TestThoseWhoHadTakenTheirReportsBackAreNoEarlierReporters` and `TestAMarkFalseHoldsAsLongAfterItsReportsAreLostOrMuted`. The second compares every ranking with that of a twin which loses nothing.

**Cost.** Each closing costs a cloudlet one more pass over its window, which matches only the closed senders' reports. A census with former reporters has a third form, one number longer. The other two read as before.

## Three more, found in that fix

The same tester wrote their scripts, which are right now, and their tests.

| Script | Cause | Fix | Test |
|---|---|---|---|
| `any_mute_revives_former_count` | Any mute in the ruling's epoch had the row's last count stand in | Each such mute adds at most one reporter at each cloudlet that had the event | `rulings.TestAStrangersMuteAddsNoEarlierReportersToAFalseEvent` |
| `undone_merge_leaves_false_event_lifted` | A false part lapsed with the resolved part that it was merged with | It only comes along, and its ruling stands | `rulings.TestAFalseEventStaysOutAfterItsMergeWithAResolvedOneIsUndone` |
| `other_sites_board_shows_false_event` | A cut-off cloudlet knew only its own earlier reporters | The closing's entry has their number. It is sent again, at about 25 bytes, when that changes or ends | `outage.TestACloudletsOwnBoardKeepsOutAFalseEventThatOthersHadHeard` |

The first fix also made a ranking on demand panic, and answer 503, while a false event had new reports. It asked for the producers' cuts, which only a regular step's source gives.
Three tortures showed it, and so does `rounds.TestARequestKeepsOutAFalseEventThatIsReportedAgain`.
