# A forward undid what others had said

**Found by.** A model tester of the store.

**How it showed.** A forwarded all-clear gave earlier forwarders their votes back. One stranger's retraction removed all of theirs.

**Cause.** The newest forward replaced the others, whatever its stance and before its sender's own say was known.

**Fix.** Only forwards of trouble merge, after each sender's say is settled. The oldest that stands counts, with the newest one's value.

**Test.** `tally.TestAMessageNeitherLowersNorRevivesWhatOthersSaid`.

**Cost.** Forwarders' votes are matched twice in a count, and all of them are counted again when one writes.

**Tried and failed.** Letting the newest standing copy count. A sender who has a vote already would then take another's away by forwarding.
