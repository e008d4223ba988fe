# A closing just after a merge took the top event

**Found by** a model tester, with `closing_takes_just_announced_merge`.

**Steps.** Use epochs of 15 s and a window of 6.

1. Save 100 pinned reports of "Fire at Cypress School", and 5 unpinned ones of "Fire at Northgate Academy". Wait for the ranking.
2. Save 30 reports that name Northgate Academy and are pinned at the school.
3. As soon as the next ranking has merged the rows, mark the small ID false, with `"seen": 0`. Giving `"last_change": 0` changes nothing.

**How it showed.** The ruling got 201, and the next complete ranking was empty. Sent two seconds earlier, the same request spares the top event.

**Cause.** The board sent no `last_change` with a closing. `Ledger.RuleIf` took none, or 0, for the newest announcement, even if the ruling named an ID that had been merged away.

**Fix.** An event's page notes the newest ruling and announcement as it is drawn, and its buttons send those. The hub tells 0 from none. It refuses a closing whose event was merged or split after the given announcement. Whoever names an ID that has just been merged away is taken not to know of that merge, so the step closes only that part.

**A first attempt** let the step look past every recent change. `district_closes_split_part_elsewhere`, by another model tester, then closed an event of another district. A refusal also lets the commander weigh the news.

**Tests.** `TestAClosingIsNotTakenToKnowOfAMergeThatItsAuthorMissed`, and in Chromium `TestAClosingSaysWhatThePageOnShowKnew`.

If the merge is the very first announcement, the ruling records 0, which incidents took for an old record. `TestAClosingSparesAMergeThatWasTheFirstAnnouncement` shows that.

**Cost.** A closing that crosses a merge or split must be made again. The board keeps its note.
