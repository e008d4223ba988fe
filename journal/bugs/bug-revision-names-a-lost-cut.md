# A revision names a cut of a log that was given up

**Found by** a model tester of [the fix for stored votes](bug-stored-votes-outlive-a-loss.md), at 7aab90aa. The build before that fix has it too.

**How it shows.** A cloudlet is rolled back from 20 reports to 10, its loss is accepted, and it goes away. Another returns, and the revisions name the first at cut 20. The counts are right, since none of its reports were in those windows. But `crest verify` skips 22 steps.

**Cause.** `answerForAway` asks whether the log was lost only if the window has reports of that cloudlet.

**Open.** Asking in both cases makes the test pass, but was not kept, since there was no time for a tester or for new seeds. Such revisions would then wait for a cloudlet that has nothing to add.

That tester could not make the earlier build show the stored votes' own bug on real processes. Only the simulator and a unit test show that its fix works.

**Test.** The marked `TestARevisionNamesNoCutOfALogThatWasGivenUp`.
