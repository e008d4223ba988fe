# Rulings on two small rows closed the top event

**Found by** a model tester, with `merge_ruling_takes_unseen_merge`.

**Steps.** Use epochs of 15 s and a window of 6.

1. Save 100 pinned reports of "Fire at Cypress School", 5 unpinned ones of "Fire at Northgate Academy", and 7 of a fire 9 km away. Wait for the ranking.
2. Save 30 reports that name Northgate Academy and are pinned at the school. Wait until `/v1/steps` has the next epoch's `Learn`.
3. Before that epoch ends, merge the two small rows, and mark the far one false.

**How it showed.** The ranking after next was complete and empty. Naming the other small row left the far fire merged into the top event. Renaming the row of 5 and marking it false left its title on the top event. Before the learning cut, the same rulings spare the top event.

**Cause,** from reading the code. `learn.eventsOf` follows a merge that no ranking has announced. Only a closing looks past such a merge, and it does not take earlier rulings along.

**Open.** It has no fix or Go test yet.
