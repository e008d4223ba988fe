# A closing just after a merge took the top event

**Found by** a model tester, with `closing_takes_just_announced_merge`.

**Steps.** Use epochs of 15 s and a window of 6.

1. Save 100 pinned reports of "Fire at Cypress School", and 5 unpinned ones of "Fire at Northgate Academy". Wait for the ranking.
2. Save 30 reports that name Northgate Academy and are pinned at the school.
3. As soon as the next ranking has merged the rows, mark the small ID false, with `"seen": 0`. Giving `"last_change": 0` changes nothing.

**How it showed.** The ruling got 201, and the next complete ranking was empty. Sent two seconds earlier, the same request spares the top event.

**Cause,** from reading the code. The board sends no `last_change` with a closing. `Ledger.RuleIf` takes none, or 0, for the newest announcement, even if the ruling names an ID that has been merged away.

**Open.** It has no fix or Go test yet.
