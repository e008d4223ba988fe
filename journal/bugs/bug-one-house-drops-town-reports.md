# One address halved another event's score

- **Found by** a model tester of the events.
- **It showed** so: One "Fire at 12 Elm Street, Belle Rive" took the 20 reports of "The bridge collapsed in Belle Rive" from their event. Two households did the same to a flood.
- **Cause:** Addresses made the town a district, or showed it to be no event's name. Reports that gave only the town then matched nothing.
- **Fix:** They join the event that has three quarters of their kind's placed reports in the town, and an event keeps a listed town's name while its reports rest on it (`soleEventIn` and `keepTowns` in `learn/settings.go`).
- **Tests**, in `test/events`: `TestAnAddressTakesNoReportsFromItsTownsEvent`.
- **Cost:** Where a town has several events of a kind, the reports that give only the town are still in none, and are `unresolved` if they would rank.
- **Tried:** The first half alone left the flood short: its group was right, but its entry lost the name.
