# A household near a crowd's scene was folded into a count

- **Found by** a model tester of the calls.
- **It showed** so: A household 133 m from a collapsed school named the school as its landmark. Its words and pin reached nobody.
- **Cause:** Naming an event made a call its crowd's, wherever its own pin was. A crowd's calls were then folded whatever they said.
- **Fix:** A call is a crowd's only if its own pin is on the building, and it has no tick, contact, address or other trouble. Only word-for-word repeats are folded, and a fold names its senders.
- **Tests:** `alarm.TestACrowdLosesNoWordsAndItsFoldedCallersAreFollowed`, `TestACrowdDoesNotSwallowTheHouseNextDoor`.
- **Cost:** In `BenchmarkDaily`'s sixth epoch 1,183 calls are crowds' where 4,003 were, and nearly all travel. Onlookers without a pin get a row each.
- **Tried or rejected:** Wanting every kind of a call to be the event's own made no crowd at all: "collapsed" gives both `building` and `collapse`. Related kinds count.
