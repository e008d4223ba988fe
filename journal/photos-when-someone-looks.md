# A district's photos and texts are fetched when someone looks

The gallery searched for three texts and three photos for every row of every district. In a region of 60 cloudlets without photos, that was 2.6 KB of a cloudlet's 8.9 KB an epoch.

| Choice | Why not |
|---|---|
| Reading a district's ranking fetches both | A feed that polls every district would fetch all texts, and a ranking shows none |
| A look is a command in the ledger | Each reader would cause commits, which take a round trip between hubs |
| **Photos follow reads of the ranking, and texts reads of samples. Hubs tell each other their looks** | Chosen |

A look holds for 12 epochs. The top 25 and late events are always fetched, so their figures stand. Which event an item shows under is decided as before, and an item that nobody confirms is hidden.
At first, the first reader of a district's samples waited up to 4 s for them. We had believed that the board does not redraw an event's page, but it does so every 5 s. So the hub now answers at once with what it holds.

**Cost:** A district that goes dark before anyone has looked has no photos or texts at the hubs. Its calls do not depend on this.
