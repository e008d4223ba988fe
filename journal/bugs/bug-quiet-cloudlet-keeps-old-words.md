# A quiet cloudlet never took up new rules or places

- **Found by** an earlier model tester's script, `landmark_joins_households`, which waited in vain for three landmarks on the form. See [the outside check](../proof-by-an-outsider.md).
- **It showed** so: a minute after a gazetteer was loaded, the form offered none of its places. The steps named the new rules, and every ranking was right.
- **Cause:** A quiet cloudlet's form and calls go by the vocabulary of its standing fetch. New rules change the frame at once, so the hub replaced that fetch while the cloudlet still had only the old vocabulary. Once the new one had come, the hub asked whether the fetch "brings" the next cut. It did, so it was never replaced. The hub looked each cut's votes up again under the new vocabulary, which hid the fault and cost a round trip an epoch.
- **Fix:** A standing fetch brings only the cuts that are wanted under its own vocabulary.
- **Test:** `sim.TestAQuietCloudletGoesOverToANewGazetteer`. Two epochs after a gazetteer, 40 quiet cloudlets were sent 1,110 bytes of questions an epoch. They are now sent none.
- **A wrong guess:** The first test ran real processes with 1 s epochs, and passed without the fix. So it was dropped. The script has 10 s epochs.
- **Why no torture saw it:** The judge looks at rankings, and those stayed exact.
