# Workloads with ground truth

## The problem

Merge quality needs reports whose real events are known. A generator can fail in two ways. If it is
too tidy, the identity code learns its templates. If it is too noisy, no method could reach an F1 of
0.95, and a low score says nothing.

Figures are from a shared 32-core AMD EPYC machine, with other work running.

## Two worlds

`gulf` and `highlands` have separate names, kinds, sentence patterns, geography and noise levels. Both
word lists are model-written from general knowledge, without sight of the lexicon or the feature code.
They still share one engine: the same roles, the same model of pins, and sentences made by filling
patterns. So `highlands` tests whether tuning carries over to other words and noise, but not whether it
carries over to another author's idea of a disaster. The real data sets are the check on that.

## Keeping the truth recoverable

`TestTruthIsRecoverable` has a reference reader that knows the 100 heavy events' names, wording and
ground, and assigns each report of the first 25 from its text, tags, pin and cloudlet.

| Whether a report names its place | gulf | highlands |
|---|---|---|
| 62% do, whatever the pin (seed 1) | 0.848 | 0.805 |
| 62% with a pin at the scene, 94% without (seeds 1 to 5) | 0.968 to 0.974 | 0.955 to 0.970 |

Each figure is over 1,300 to 1,700 reports. The first row caps recall far below the goal, so the second
is used; removing the second half of `named` in `describe.go` gives the first. The reader is told the
events and only chooses among heavy ones, so this is roughly a ceiling on recall, not a score that a
clustering method should expect. It does not measure precision against the long tail. For that, lesser
events and households of a similar kind are kept 450 m from a heavy event, which is tidier than life.

## Flat scores need turns, not lots

The flat shape must put 500 events within 3% of rank 25. At the daily rate each gets about 250 reports
an epoch, and chance alone spreads such counts by 6%.

| How a report picks its level event | Events within 3% of rank 25, after one epoch |
|---|---|
| At random | 37 |
| In turn, each event sitting out up to 2% of its turns | 500 |

Drawing lots would have given a much easier workload under the same name. Replacing `turn` by its hash
in `levelEvent` gives the first row. Level events also have no repeat reporters, which would add noise.

## Slices

Time is cut into slices, each with its own random stream, and a person's home, language and clock come
from a stream keyed by the person. No state passes between slices. So the demo can stream any duration in
bounded memory, and files are written on all cores with the same bytes (checked at 3 and 8 cores). One
core makes 250,000 reports a second; 8 cores write the daily hour in 2.0 to 2.5 s.

## Reading

`BenchmarkRead`, two runs each, in lines a second:

| Reader | 1 core | 8 cores |
|---|---|---|
| `encoding/json` stream decoder | 0.31 to 0.33 million | 0.29 to 0.33 million |
| `ReadLines`: segmentio's decoder on batches of 256 KiB | 1.0 to 1.1 million | 3.4 to 4.6 million |

The plain reader would take 6 s of the 20 s that `crest rank` has for 2 million reports. A line that the
fast decoder refuses goes to the standard one, which accepts empty values of the wrong type and names
the bad field. One fault that a test found: after a failed read, the half line left in the buffer was
reported as bad JSON, which hid the real error.
