# A panic over one committed call could end every hub, at every start

- **Found by** a model's design review, by reading. No input is known that does it.
- **Cause:** All hubs sort the same entries, and nothing caught a panic of the sorter. The grouping of scenes and the districts' counts ran on goroutines of their own, with nothing around them. A step was packed and read in an `errgroup`, which lets a panic pass the `contain.Run` around it. And some callers dropped a caught panic without a word.
- **Fix:**
  - An entry that panics is taken again with less of what it says: its messages as calls that join nothing, then without their words, and then not at all (`calls/unsortable.go`). The hub shows the trouble `calls-lost`, which says so. Every read of the index is contained.
  - `contain.Group` takes `errgroup`'s place where a step is packed or read.
  - `contain` counts and logs each panic itself, and `crest-bench whole` fails a run that had any.
  - A stand-in that has panicked twice is not made again for 24 epochs.
- **Tests:** `calls.TestAnEntryThatPanicsTheSorterStillGivesItsRowsAtEveryStart`, `contain.TestAPanicOnAnotherGoroutineIsReturnedAndCountedOnce`.
- **Cost:** The other messages of that entry lose their households too, and a decision in it is not applied.
- **Still open:** The ledger's `absorb` was [mended later](bug-panic-in-absorb-ends-every-hub.md). Most goroutines of the hub, cloudlet and link are still bare. A stand-in that has panicked still sends the results that it had made.
