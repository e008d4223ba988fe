# A photo's segment that was lost twice held up the rest for minutes

- **It showed** as a test that failed in 4 runs of 60: on a line full of photos, one cloudlet of 40 got about 0.05 of a fair share, and in other runs the least was 0.40. A trace showed it sending at its usual rate, while nothing reached the reader.
- **Cause:** A paced lane repeats a lost segment twice, and the second copy is a spare, which goes after new segments. A slow lane always has one of those. If the first copy was lost too, the segment did not count as lost again while its spare waited, and acknowledgements of the others kept the timeout away.
- **Fix:** A segment that a later packet has overtaken is lost, whatever spare copies it has left. Urgent segments keep their own schedule.
- **After:** No failure in 210 runs, and the least share was 0.38.
- **Test:** `lane.TestASegmentThatIsLostTwiceIsNotStarvedByNewOnes`.
