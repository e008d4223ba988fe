# A merged event was drawn where no report lay

**Found by** a model tester, with `merged_event_drawn_at_faded_part`.

**Steps.** Use epochs of 3 s, a window of 4, and a southern and a northern district.

1. Save 60 reports of a fire in the south, and 10 of a fire 9 km away in the north. Merge the two by a ruling.
2. Seven epochs later, save 30 new reports of the northern fire.

**How it showed.** Three epochs later, the event was drawn at the southern fire, 9 km from all its pins, and its home was the southern district. Without the merge, both are right.

**Cause.** Not traced. A ruled merge seems to keep its survivor's location, wherever the reports lie.

**Open.** It has no fix or Go test yet.
