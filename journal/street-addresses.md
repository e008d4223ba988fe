# Street addresses, and towns after them

## Placing calls

A quarter of calls have an address and no usable pin. Louisiana has about two million addresses.

| Where to look them up | For | Against |
|---|---|---|
| In the gazetteer, at each cloudlet | Events get positions too. It works today for a few thousand houses | 32 MiB at most, down every link of 12 KB an epoch |
| In the ledger, at the hubs | One load serves all hubs | 50 MB in every snapshot, for data that can be downloaded again |
| When a row is shown | Earlier calls get positions | Filters by district and the sorted index would each need it |
| **When the leader takes a call, from a file beside its settings** | The position is committed, so every hub, filter and export has it | Each hub needs the file. Events get no position |

Only the last was built. The book is sorted records of 24 bytes, searched in place and opened for each batch that needs it. So it takes no memory, no time at start-up and no restart.
Two million made-up addresses took 12 CPU-seconds and 330 MB to compile, and gave a book of 48 MB.

The file's streets go through the cloudlets' own reader, once each, so that "NORTH MAGNOLIA STREET" and "calle Magnolia" agree by the rules that already exist.
A wrong house sends a boat to the wrong place, so two houses that fit give no position, and neither does a town that the book lacks.

**What went wrong.** The first command wrote the book beside the cluster's rules, and hubs looked beside their settings. Only the test on real processes showed it.
**Not checked:** no real download was at hand. The tests' headers are written from the formats as a model remembers them.

## Rows in the wrong town

In small real exports, 24% of top rows lay in the wrong town. Those files were not at hand, so a script made exports like them: 150 requests from 12 towns, of which 30% have a relative's pin from three far cities and 20% none. Five seeds each:

| The place box gives | Towns not listed: before, after | Listed: before, after |
|---|---|---|
| Only the town | 4%, 4% | 0%, 0% |
| An address and the town | 42%, 3% | 0%, 0% |
| "Near Oak School" and the town, with 36 such names in all | 54%, 36% | 26%, 0% |
| A mix | 41%, 18% | 11%, 0% |

- The hub found an unlisted town only from reports that *began* with it. It now uses those that give it after a house or a building.
- "Near Oak Market, Garza" begins with its listed town, so it was not taken for a building in a town, and joined any other town's Oak Market.
- **Still missed:** one building's name in several unlisted towns. Learning can part those, but a cloudlet's matcher does not know that the word is a town, and puts the reports together again.

With a gazetteer, Houston's second row was 122 calls at City Hall. Three calls about one house have one looked-up point, far from the listed "Houston", and that was the rule for a form's default point.
A pile that gives one address is now left alone.

## A neighbourhood with a far town's name

"Our street is flooded here in Garza" was moved 110 km. A sender who says that they are in the place now keeps their pin, and the neighbourhood's other reports follow by name.
Sending the overruled pin to the hub was designed and not built: a cluster of such pins with no "here" is as likely to be evacuees in a small town, whose own town has no cloudlet left.
