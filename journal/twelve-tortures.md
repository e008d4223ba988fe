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

## On real processes

**One of the twelve kept every promise.** Each ran once, on three cores of a machine with 32, whose load was 20 to 240. So no run had idle cores, and the goal is neither met nor fairly tried.

A run takes 8 to 34 minutes. Most of that is the calls draining on budgets of 12,000 bytes, and their reading. So each began while earlier ones drained.
The first five shared their cores with those, which was a mistake: the three cores were full whenever they were looked at. From 63008 on, a run that drained was moved to other cores.

| Seed | Commit | Load at its start | Median and worst ranking, s | Broken |
|---|---|---|---|---|
| 63004 | 21001be6 | 55 | 2.2, 4.1 | `on-time` 1, `rejoins` 1 |
| 63001 | 21001be6 | 171 | 9.6, 92 | `on-time` 99, `counted` 9, `rejoins` 5, `revised` 4, `asked` 2, `recovers` 1, `exact` 1 |
| 63002 | 21001be6 | 92 | 7.8, 197 | `on-time` 76, `counted` 9, `rejoins` 7, `revised` 1, `recovers` 1 |
| 63003 | 21001be6 | 88 | 7.9, 149 | `on-time` 52, `counted` 6, `revised` 2, `recovers` 1, `called` 1 |
| 63005 | 21001be6 | 86 | 6.0, 22 | `on-time` 201, `asked` 43, `rejoins` 17, `revised` 10, `counted` 9, `recovers` 1 |
| 63008 | 4feee3c6 | 74 | 2.6, 7.3 | `on-time` 3 |
| 63006 | 4feee3c6 | 83 | 1.6, 7.2 | `on-time` 3 |
| 63007 | 4feee3c6 | 70 | 1.4, 7.8 | `ids` 3 |
| 63012 | 4feee3c6 | 59 | 2.0, 3.9 | None |
| 63009 | 4feee3c6 | 95 | 5.6, 19 | `asked` 48, `on-time` 38, `counted` 7, `rejoins` 6, `recovers` 3, `revised` 1 |
| 63010 | 4feee3c6 | 41 | 2.0, 8.6 | `on-time` 6, `rejoins` 2 |
| 63011 | 4feee3c6 | 127 | 1.4, 6.1 | `on-time` 1 |

The last seven ran that commit just before it was rebased.

| Finding | Traced to |
|---|---|
| `ids` in 63007 | The product: [a split between strangers](bugs/bug-lost-log-splits-a-stranger.md). Fixed. |
| `exact` in 63001: a total was one report short | The judge. A form's text was saved, and its photo came some 20 s later as a new version. The sender got only the second receipt, so the judge took an old report for a fresh one. `crest verify` passed all 528 rankings. The judge is unchanged. |
| `called` in 63003 | A page of calls timed out at one hub, so only two lists were compared. |
| The tick of 63004 | Probably the recorder: it asked 31 ms before the only hub was killed. The call has its row. |
| `counted` and `recovers` | **Open.** While a hub was late at every epoch, its backlog starved. The first epoch that was "never published" came 72 to 98 s after the load had ended, in the four runs that were looked at, and 5 to 7 minutes late. Which rule held it back is not traced. Nor was it checked that every report counted in the end. |
| The clone of 63009 | **Not traced.** Its cloudlet had not been taken back when the run gave up waiting. |
| Late rankings, `rejoins`, `revised`, `asked` | Not traced one by one. `--apart` is the worst of the four kinds. In 63001, cloudlets that had been cut off took up to six times the CPU of the others. |

## In virtual time

Before that, the same seeds, load and kinds of faults ran in the simulator, where a failure replays. Its plan of faults is its own, so these are twins of the twelve, and not the same runs:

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

Two ran again at 21001be6. Their courses had changed, so these are no replays. Neither broke `ids`.

| Seed | Broken | Traced to |
|---|---|---|
| 63002 | `on-time` 5, `called` 3, `asked` 2, `rejoins` 1 | `called` was the product: [a muted flood lost its words](bugs/bug-muted-flood-loses-words.md). Four late rankings came around a dead uplink, a blackout and two changes of leader. The rest is not traced. |
| 63004 | `asked` 19 | The product, as follows. |

### Rankings on demand without an answer

Requests for the same reports take turns. With epochs of 5 s or less, a request waits up to 5 s for a full budget to refill, and three or four of the links mostly had no room.
Each counted that wait from its own turn, so the fourth in line had no answer after 20 s. True epochs never wait for a budget.

The wait now counts from the asking (5334d74d, `rounds.TestRequestsThatTakeTurnsWaitTogetherForABudget`). With only that change, the seed broke `asked` 0 times, where it had 19 times. On its new course one ranking took 5.07 s.
The first guess was that the links were never clear between two rankings. That does cost a request up to an epoch, and may be why 63009 still broke `asked`.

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
