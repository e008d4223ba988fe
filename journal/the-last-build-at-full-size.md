# The last build at full size

## The question

**Is every ranking of the whole region still right after the bug fixes, and what do those cost at that size?** None has run with more than 800 cloudlets, or in true epochs with dark districts and lost sites.
One machine cannot tell, for the reasons in [where the time goes](where-the-time-goes.md#the-questions). The smallest cluster is the same nine machines of 8 cores, once.
