# The same senders lifted a closing after a window

**Found by.** Model testers of the rankings and clients' records. Another model tester lifted a `mark-false` of 33 with five reporters while a cloudlet was
away.

**How it showed.** Thirty people went on repeating a hoax. One window after `mark-false` it was rank 1, announced as reported by new people.

**Cause.** A cloudlet knows an earlier reporter only by a closed report that is still in the window. The number to outnumber came from the last
ranking before the ruling.

**Fix.** `Learn` samples the closed reports until every cloudlet has answered, and the state keeps their senders' hashes: all of up to 256, or the 256
lowest. Before a closed event is ranked, `Rank` samples its reports and counts only the others. The same set gives the number of earlier reporters.

**Test.** `rulings.TestOnlyNewPeopleBringAnEventBackHoweverLate`, `TestNewPeopleMustOutnumberThoseWhoRepeatAHoax` and `TestAnOutageLiftsNoMarkFalse`.

**Cost.** One exchange in the `Learn` after a closing, and up to two in a ranking that has a closed event among its top. Up to 1 KB of state for each
closing. Past 256 people the share of new ones is an estimate.

**Tried and failed.** Remembering at the cloudlet was rejected on paper: every step would have to record a cut for every closing ever made, at every
cloudlet.

A model tester broke the first fix in two ways. A sample that a budget had thinned was taken for all the people, so it now draws by the device's hash, and
says up to which it is whole. On a full board one newcomer was enough, since only the top k were there to outrank it. The tests are
`TestTheSamePeopleLiftNoClosingWhenSamplesAreThinned` and `TestOneNewcomerLiftsNoResolveOnAFullBoard`. The bound of 256 has since [changed](bug-closings-fill-the-state.md).
