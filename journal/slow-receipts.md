# The slowest receipts under a load of photos

## The problem

`BenchmarkPhotos` sends 50 reports a second to a cloudlet on two cores, each with a photo of 830 KB. The window already has 90,000 calls, each with a name never seen before.
The goals are a p99 of 50 ms, and 150 MB. A receipt takes about 3 ms of CPU and four syncs in a row. **Both goals are still missed.**

## Figures

Three runs each, on a machine that ran three or four variants at once on separate cores. A file system in memory tells crest's own waits from the disk's.
Rows under one number ran on one machine, in turn or together. From 3 on, a receipt is timed from when its report was due.

| | | p99 in memory, ms | Peak, MB | p99 on disk | Peak |
|---|---|---|---|---|---|
| 1 | 068a042 | 98; 96; 90 | 203 to 212 | 176; 145; 189 | 221 to 230 |
| 1 | e83bd319 | 138; 124; 145 | 251 to 257 | 212; 187; 208 | 267 to 273 |
| 1 | The same with `GOGC=100` | 98; 92; 81 | 385 to 408 | | |
| 2 | + packed votes keep their names | 97 to 157, in nine runs | 235 to 252 | 194; 146; 155 | 259 to 264 |
| 2 | + small callers | 96; 117; 99 | 214 to 220 | | |
| 2 | + two spare threads | 87; 110; 76 | 215 to 221 | | |
| 2 | or six | 79; 75; 85 | 213 to 236 | 136; 155; 142 | 240 to 253 |
| 3 | 068a042 | 132; 106; 103 | 208 to 212 | 198; 163; 244 | 225 to 232 |
| 3 | No spare threads | 137; 190; 191 | 207 to 232 | | |
| 3 | Six | 97; 94; 111 | 222 to 245 | 152; 221; 183 | 244 to 268 |
| 4 | More room for the heap, and no spare threads | 168; 109; 127 | 241 to 248 | 270; 183; 212 | 262 to 266 |
| 4 | With two | 104; 73; 83 | 258 to 267 | | |
| 4 | **With six: chosen** | 50; 62; 53 | 250 to 261 | 109; 153; 126 | 274 to 280 |
| 4 | With six, and twice that room | 44; 45; 35 | 294 to 303 | | |
| 4 | With six, and `GOGC=1000` | 19; 25; 19 | 1,200 | | |

## The cause

It is the collector. A heap over its budget could grow by a fifth of its part with pointers. A trace showed 194 collections in 25 s, marking for half of the time, and receipts held for up to 60 ms to help them.
Each also empties the pools, which makes more garbage. That share is now a half, and there are two collections a second. Neither more room nor more threads helps much alone, which is why the first attempt at threads failed.

So the two goals pull against each other. We spent the 35 MB that the first two changes saved on the tail, and on the CPU that goes with it. At the daily load the heap is within its budget, and nothing changes:
a report with a small photo took 2.3 to 2.7 ms of CPU, and the cloudlet 112 MB, with or without the threads.

150 MB is far off. 66 MB of the figure are the program's own file, which the kernel maps almost whole, and the live heap is about 75.

## The changes

- **Packed votes keep their names** (`feature/keep.go`). Each count had read every name again. Unpacking fell from 30% of the CPU to 10%, and such a vote grew from 40 bytes to 87.
- **Small callers.** A caller's pleas are read from the log when a message may end them. The live heap fell from 107 MB to 85, with the larger votes. If a plea is damaged, the message travels and ends nothing.
- **A JPEG's end is sought from the end.** That saves 0.3 ms a photo. Its commit claims three times that, but the rest is the count of scans.

## Wrong guesses

- The benchmark's senders waited for each scrape of `/metrics`, for a third of the time, and then sent a burst. We took that for the tail. Mending it made the figures worse, since the pauses had hidden the slowest moments.
- Unpacking names into reused memory would save a quarter of the garbage. The matcher remembers a phrase by its address, so it would give wrong counts. Not built.
- Giving a poll's boxes their size at once should have saved a sixth of the garbage. With fewer collections it saved 5%, and we dropped it.
- One sync for a photo and its name would save 0.4 ms by the trace, and a crash could then leave a torn file under a good name. Not built.
