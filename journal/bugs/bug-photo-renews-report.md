# Adding or removing a photo renewed a report

**Found by.** A model tester of the form, as a part of bug-added-photo-changes-the-vote.md.

**How it showed.** A report that got a photo an hour later scored as if it were new, and stayed in the window an hour longer.

**Cause.** A change of photos is saved as a correction, and a vote's age is that of its `seq`.

**Fix.** The log marks a form's version that says just what the last one does as `photos_only`, and links later corrections past it. Such a version is no vote, so counts and samples never see it.
It stands for its vote only in a cloudlet's lists of reports and photos, and in the doubts. A hub places it by its vote's `seq`.

**Tests.** `outage.TestChangingItsPhotosLeavesAReportsScore`, `TestChangingItsPhotosOpensNoClosedCall`, `intake.TestOnlyAVersionThatSaysSomethingNewVotes`, `tally.TestAVersionThatIsSparedIsStillShown`.

**Cost.** Three bytes in such a record, and one read of the log for each correction. A program's correction counts anew as before, and so does a photo that gives or takes away the position that a report counts at.

**Rejected.** A vote that takes an older one's value. Every sample and sum takes a sender's newest vote for their most valuable.
