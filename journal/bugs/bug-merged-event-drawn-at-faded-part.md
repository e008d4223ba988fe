# A merged event was drawn where nobody reports it

**Found by** a model tester, with `merged_event_drawn_at_faded_part`. Two fires 9 km apart were merged by a ruling. Later only the lighter was reported, and the event lay at the other, in the wrong district.

**Cause.** A ruling keeps its parts live, and the place was always the survivor's.

**Fix.** A review notes a ruled part without reports as `Unreported`. The place and district then come from a part that has some. While the survivor has any report, it keeps them, so that the event does not jump about.

**Test.** `TestAMergedEventIsDrawnAtAPartThatIsStillReported`.
