# A couple at home, or a nursing home, broke one fire into a row for each teller

- **Found by** a model tester of the grouping, in the fixes for namesakes and for lone fires in a town. 62bce8a had one row.
- **It showed** so: Thirty witnesses, ten people at home and one couple gave twelve rows. "Fire at the nursing home in Belle Rive" gave eleven.
- **Cause:** Any two pins together made the name a namesake's, so that no lone pin joined the event. Any "home" or "house" before "in" was taken for one of many houses in a town.
- **Fix:** A name is not a namesake's while its lone pins outnumber those of the smaller groups. A house is one only if no word but a determiner comes before it.
- **Tests:** `events.TestACoupleAtHomeScattersNoEvent`, `TestABuildingWhoseNameEndsInHomeIsNoHouse`.
- **Cost:** Lone fires that each say "big house on fire in Breaux Bridge" are one row again, as in `lone-namesakes-are-hearsay`. "House on fire in Heron Trailer Park", "The Waffle House in Belle Rive is on fire" and "Court house on fire in Belle Rive" [still give rows](bug-tellers-get-own-rows.md) for people who tell of them from home.
