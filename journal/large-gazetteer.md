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

The cloudlet's goal of 150 MB is missed. The places are held twice, as loaded and as sorted, at 48 bytes each before their text.
A ruling that adds a place or an alias builds every index again, beside the old ones, and takes the hub past 1 GB if several come together.
A small index of the rulings' places over a shared one of the file's would cure that. It was not built.
