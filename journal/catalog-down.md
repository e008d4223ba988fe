# Getting the catalog down a thin line

## The problem

Each change of the catalog leaves the hub once for every cloudlet. In the state case the hub's line gives each of 1,000 cloudlets 250 bytes a second, so a kilobyte costs over 4 s.
The first catalog took 8.3 KB, or 28 KB with districts, and had a lead of 22 or 42 s. In virtual time the first ranking came after 32 s, and with districts after 119 to 163 s.
The next two epochs were late too. Each later change took about 5 KB more than without districts, where the goal is 3.

Sorting the entries of real schemes showed where the bytes were (peak load, seed 201). Without districts, 1,145 divided guards were over half of the first catalog.
With them, names were half of every change, and most names are made of words that the cloudlet already holds.

## The ways

| Way | Result |
|---|---|
| Deflate or zstd, with the held scheme as a dictionary | 11 to 15% fewer bytes. Left out. |
| **A coding of its own, which learns from the held scheme** | 47% fewer for a first catalog, and 60% for a change. |
| **A lead that follows the declared line** | The first catalog arrives before the cut. It cost no measurable quality. |
| **No more changes for districts than the line carries in the lead** | It bounds the delay where the lead cannot grow, as in short epochs. |
| One copy for a mesh, handed round | [Built before](shared-lines.md#handing-the-catalog-round). It needs the neighbours' addresses, and would save about 40% of the hub's line. |
| Only the entries that a cloudlet's reports match | Counted, and not built: see below. |
| All three hubs' lines | Not built. A follower would have to send on the leader's budget for that link, and one hub or a dead one would bring the delay back. |
| The quiet cloudlets send their votes, and the hub counts them | Not built. Half of the cloudlets hold 13% of the votes. But photos and moves still need the catalog there, and a new leader would need all those votes again. |

### The coding

Bytes for each cloudlet, on the schemes of five epochs at the peak (seed 201):

| | First | Second | Third | Fourth | Fifth |
|---|---|---|---|---|---|
| Deflate, no districts | 8,287 | 1,885 | 1,359 | 1,410 | 952 |
| Mixed, no districts | 4,960 | 871 | 593 | 562 | 381 |
| Deflate, districts | 28,113 | 10,213 | 6,946 | 5,898 | 5,914 |
| Deflate with a dictionary | 28,112 | 9,352 | 6,256 | 5,210 | 5,229 |
| zstd with a dictionary | 27,883 | 9,014 | 6,032 | 5,000 | 5,055 |
| Mixed, districts | 14,432 | 4,178 | 2,732 | 2,232 | 2,278 |

A general compressor finds repeats, but a change has few that are long. What it has is skew: small gaps between IDs, a header that differs from the old one in a field, a known word in a new name.
An arithmetic coder with mixed contexts turns that into bits. No Go library that lets the caller choose contexts was at hand, so `base/mix` is crest's own, in integers only.
It codes bytes and knows next to nothing of their fields, so a new field costs bits but breaks nothing. The digest of the result guards it, as it did the old form.

A change takes the hub and each cloudlet 7 to 18 ms, or 45 to 75 ms with districts, on a loaded machine. Most of that is learning from the held scheme, which is cut to eight times the change's own size.
The names of generated storms come from short lists, so real ones will gain less.

### The lead

With a declared line, the lead is now 10 s plus the line's time for 5 KB to each cloudlet, and 15 bytes more for each place in a district's ranking. In the state case that is 33 s, or 79 s with districts.
The fear was that events would be found later. `crest-bench score`, at 500,000 reports an hour (seed 202, six epochs):

| Lead | Top 25 shown once | Districts' leaders shown once | F1 of those |
|---|---|---|---|
| 42 s | 24.0 | 89.3% | 0.914 |
| 79 s | 24.2 | 89.3% | 0.915 |

A lead that is long only for a first catalog would have needed a learning cut that depends on the ledger's state, which every cloudlet and `crest rank` would have to know. That was not worth it for no gain.

### Only the entries that match

At the peak a cloudlet has reports of 28 of the 640 ranked events in the first epoch, and of 80 in the fifth. So an oracle would save nine tenths, far more than any coding.
But each cloudlet meets 10 to 17 more of those events in every epoch, which is three or four after the learning cut. Nearly every cloudlet would then lack an entry at the cut, and fetch it while the top 25 waits.
It also cannot know that it lacks one without a directory of all names, and names are half of the bytes.
