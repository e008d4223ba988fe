# Two flagged seeds

## 701240: the judge

`crest-bench whole --seed=701240` at 21001be6 says that a ranking on demand "leaves out Velpodmez with score 23, and ends with E-41 at 22".

Velpodmez had been resolved two epochs earlier, and only new people bring an event back. Its six reporters since were five new phones, worth 20, and one sender who had also reported it before the ruling, worth 3. So its score for a return was 20, and crest was right.

That sender's earlier report was in the window at the ruling, but had left the answer's window. For a ranking on demand the judge copied only the window, and so took the sender for new. This is the fault that [seed 400275](new-seeds.md) showed.

To be sure, the seed ran again on 21001be6 with only that mend of `history/asked.go`. The digest was the same, 461f6ebf57ab118b, so the run was the same byte for byte, and every promise was kept.

## 63004: not traced

[An ID passed to another event](twelve-tortures.md#in-virtual-time) in a run "just after" the commit "Wait for the stragglers that show signs of life". On that commit, ae8052be, the seed takes another course: its worst ranking takes 7.9 s and not 7.0, and it breaks `asked` 9 times, `on-time` 7 times and `ids` never. The first run was probably made before that commit was rebased, and that tree is gone. So the flag cannot be replayed, and it is neither traced nor ruled out.

## 63004, once more

The same command ran again at 757b57b3, for 559 CPU-s. It kept `ids`, and broke two other promises once each.

| Broke | Traced to |
|---|---|
| `on-time`, one tick | The torture. The ledger had the call after 1.5 s, and it joined its sender's row. That row's ID ends in a suffix, `C-p002-2083x966e`, and the probe asks only for IDs without one. The probe is unchanged. |
| `called`, one later word | The product. A flooding device's all-clear reached the hub after over 500 of its other messages. Those had filled the sender's first thread, so the all-clear was sorted apart from the calls that it ends, and is in no row. The calls stay open. |

The second is open, as `all-clear-misses-a-call-500-back`. It was traced too late to change how calls are sorted, so no fix was tried. `threadFor` already sends a correction to its target's thread, and could do the same for what an all-clear ends.
