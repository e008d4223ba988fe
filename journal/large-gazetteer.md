# A gazetteer of 500,000 places

`go test ./test -run xxx -bench Gazetteer -benchtime 1x` runs a hub and one cloudlet, with 1 s epochs and 50 reports a second.
Each cell is CPU time and the highest resident memory, from one run on a busy machine. Phases follow one another, so each inherits the last one's heap.

| | 10 places | 500,000, before | 500,000, after |
|---|---|---|---|
| Hub, an epoch | 66 ms, 73 MB | 987 ms, 414 MB | 54 ms, 392 MB |
| Cloudlet, an epoch | 46 ms, 70 MB | 40 ms, 363 MB | 47 ms, 305 MB |
| Hub, each of 30 renames | 74 ms, 76 MB | 919 ms, 419 MB | 71 ms, 482 MB |
| Cloudlet, the same | 46 ms, 80 MB | 41 ms, 364 MB | 49 ms, 244 MB |
| Hub, each of 5 added places, 4 s apart | 0.3 s, 99 MB | 6.0 s, 1,546 MB | 9.7 s, 1,422 MB |
| Cloudlet, the same | 0.2 s, 96 MB | 1.4 s, 824 MB | 2.8 s, 639 MB |
| Hub, `GET /v1/steps` just after those | 0.1 s, 99 MB | 4.6 s, 1,720 MB | 4.0 s, 1,537 MB |

All the time of an epoch was one map of every place by name, which Learn built at each call. It now searches the sorted list.
The indexes lost a map of first names, and keep the speller's words as one text. A heap that is large is collected when it has
grown by 30%, not doubled, which trades CPU for memory while indexes are built.

That left the cloudlet at twice its goal of 150 MB, and each ruling on a place built every index again.

## A packed list, and rulings as a layer

The places are now one sorted text, in the very form that travels, and indexes hold hashes in sorted slices: 45 MB in all. Places and aliases
from rulings are a second, small list with its own index. The file's list is found again by its digest, so the link needed no new message.
A seeded test shows that reports read alike whichever layer a place is in. Highest resident MB, by the same benchmark, one run each:

| | Cloudlet, an epoch | Cloudlet, added places | Hub, added places | Hub, `GET /v1/steps` |
|---|---|---|---|---|
| Before | 305 | 639 | 1,422 | 1,537 |
| Packed, with the layer | 183 | 279 | 326 | 427 |
| A cloudlet streams its first rules and packs them too; a known list is not checked again | 138 | 165 | 306 | 406 |
| The cache is written without a copy; collection at a fifth's growth | 117 | 150 | 301 | 418 |

The second row was a surprise: the cloudlet still held the rules that it was installed with, and a cache of hashes kept a pointer into their places.
An added place costs the hub 0.4 s of CPU in 4 s, in place of 9.7 s. `crest rule load` of such a file (17 MB) works with one hub and with three.
It takes the hub to 589 MB and the cloudlet to 221 MB, since both files are indexed for a time.

A limit on the runtime's memory that follows the live heap took that to 186 to 193 MB, and the hub to 464. An epoch takes a cloudlet 128 to 133 MB, and an added place 139.
**Replacing one list of 500,000 places by another still misses the goal while both are indexed**, at 189 MB. Each takes 39 MB:
13 of text, 10 of names, 7 for the speller, 5 of sounds and 4 more. Narrower fields would save about 4 MB of each, which is too little. Dropping the old index first would
stop the cloudlet from reading for seconds, and so delay a ranking.

The cloudlet then stayed at about 165 MB, since it keeps the old list for past epochs. It now frees that list's indexes after three epochs without a question by it,
and falls to **131 MB** (one run). A later revision builds them again, which takes seconds, as after a restart. Dropping the list too was not built:
a revision would then read a past epoch by places that it did not have.
