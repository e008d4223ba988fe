# First rankings lacked healthy cloudlets, whose answers overflowed the hub's line

- **Found by** a run of a region at full size, which a model then traced. Up to 74 of 2,000 healthy cloudlets were called unreachable, with no fault.
- **Cause:** The whole fleet answers at the cut. Its spare pieces all waited the same 400 ms and left within 60 ms, and its one repeat left at one moment too. Each burst overflowed a queue of 32 KiB, and the next try came at 2.8 s, when the hub had gone on. No test saw it, because the generator's region declares 256 KiB.
- **Fix:** Each cloudlet scatters its answer, its spares and a second repeat at random. [The options and their figures](../scattering-the-answers.md).
- **Test:** `link.TestAFleetsAnswersAtTheCutDoNotOverflowAShortQueue`.
- **Cost:** In a fleet of 2,000, an answer leaves up to 0.22 s later, and a lost packet of any urgent message is made up for 0.2 s later at worst. A fleet whose acknowledgements take the hub's line under 30 ms is unchanged.
