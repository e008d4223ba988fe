# Twelve tortures at the full rate

The seeds and flags were written here before any of them ran. Each run has 200 reports a second for two minutes, in epochs of 5 s, and needs three idle cores.

| Seeds | Flags |
|---|---|
| 63001, 63005, 63009 | `--hubs 3 --apart --districts --mirrors 2` |
| 63002, 63006, 63010 | `--hubs 3 --shared --detours` |
| 63003, 63007, 63011 | `--hubs 3 --mirrors 2` |
| 63004, 63008, 63012 | `--districts` |

```sh
go build -o bin/ ./cmd/crest-bench && bin/crest-bench build bin/crest
flags=("--districts" "--hubs 3 --apart --districts --mirrors 2" "--hubs 3 --shared --detours" "--hubs 3 --mirrors 2")
for seed in $(seq 63001 63012); do
	bin/crest-bench torture --crest bin/crest --seed $seed ${flags[seed % 4]}
done
```

## In virtual time

No three cores were idle, so the same seeds, load and kinds of faults ran in the simulator, where a failure replays. Its plan of faults is its own, so these are twins of the twelve, and not the same runs:

```sh
crest-bench whole --seed 63004 --epoch 5s --epochs 24 --reports 1000 --cloudlets 8 --hubs 1 --with districts,splits --faults "the default of torture"
```

One takes 6 to 15 CPU-minutes, most of it while the calls drain. Only the first four ran, once, just after "Wait for the stragglers that show signs of life". **None kept every promise.**

| Seed | Worst ranking, s | Broken | Traced to |
|---|---|---|---|
| 63001 | 4.6 | `on-time` 3, all ticks | Probably as the ticks of 63004. |
| 63002 | 8.6 | `on-time` 7, `ids` 1 | Rankings of 5.5 to 8.6 s, and a revision without one cloudlet's moves. Not traced. |
| 63003 | 5.1, after a failover | `called` 21, `asked` 5, `on-time` 2 | The judge: it did not know that a flood's repeats travel as a count, and blamed a hub for the queries that its kill had ended. Both are mended. The two ticks were not traced. |
| 63004 | 7.0 | `on-time` 8, `asked` 4, `ids` 3 | The four late ticks were the torture's mistake: each had joined its sender's row in under 1.3 s. Three rankings were late, two after a blackout and a restart of the fleet. An ID that passed to another event, and four queries without an answer in 20 s, are not traced. |

## Why rankings are still late

When the whole fleet comes back just before a cut, the ranking still owes Learn's two samples, its own sample, the push and perhaps a pull. That is four or five exchanges of 0.6 to 1.5 s, and a fault in one adds its wait.
The rounds alone show it: `storm` of the simulation's tests, with three fleet-wide faults, districts for every second seed, and 30 seeds of 12 epochs.

| | p90, s | Worst | Over 5 s, of 360 | Cloudlets missing, in all |
|---|---|---|---|---|
| Before | 4.34 | 7.88 | 17 | 1,295 |
| A straggler joins only with every sample, and a due ranking does not wait out a silent majority | 4.00 | 7.88 | 14 | 1,296 |

The two changes were measured only together. Two more were considered:

- **A Learn that is past the cut could skip its denser sample.** That saves one exchange. But with epochs of a second or two every Learn is past the cut, and districts would never gain an event.
- **A ranking that is about to be late could count only the known events,** as after a failed step. That would keep the deadline. But it hides a new event for a whole epoch to save two seconds, and a surge is just when rankings are late.
