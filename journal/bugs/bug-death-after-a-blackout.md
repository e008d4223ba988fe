# A death just after a blackout held a ranking for over 5 s

**Found by.** A torture, on seed 88102.

**How it showed.** Every link was black until 2.7 s after an epoch's end, and a cloudlet was killed at 4.1 s. The ranking came after 5.7 s, where the torture requires 5.

**Cause.** The answers that the blackout held back look like fades. So [a recount](bug-fades-chain-recounts.md) waits twice as long for a cloudlet that lags. It ended when a recount began to [keep its teachers](../teachers.md).

**Test.** `sim.TestADeathInARecountAfterABlackoutHoldsNoRankingForFiveSeconds`, which takes 5.9 s.

**Tried and failed.** Both were built, and run in the simulator.
Dropping the longer wait 4 s after the epoch's end gave 4.7 s here, but a death among fades then took 14.4 s for 7.9.
Taking it for a blackout when most cloudlets were late, and none in the recount, gained nothing here, and made fades without a death take 5.9 s for 2.7 on one of four seeds.
