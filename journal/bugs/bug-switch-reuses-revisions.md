# After a switch, an epoch had a second revision 1

- **Found by** a model, which left a marked test for it.
- **It showed** when an away cloudlet's reports were ranked late in the next operation. Two different rankings then had one epoch and revision.
- **Cause:** The next operation's file has none of the last one's rankings, and numbered from those that it had.
- **Fix:** Such an epoch's revisions begin at the milliseconds from its start to the switch, as after a restore. After a switch by an earlier release, the ledger still accepts the old number too, since its log's entries must keep their verdicts. At first it also went on proposing that.
- **Cost:** As after a restore, a new leader does not take over revising such a ranking, and no ranking on demand rests on it.
- **Test:** `ledger.TestAnEpochThatIsRankedAgainAfterASwitchGetsANewRevision`.
