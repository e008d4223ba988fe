# A replaced truck forgot where it stood

**Found by** a model tester, with `replaced_truck_forgets_its_site`. Only the name of that find survives, so the case was worked out from the code.

**Cause.** A new machine starts from the settings file, with the truck's first site. The hubs sent theirs only if an operator had once changed its settings.

**Fix.** They also send it to a cloudlet that has moved, and knows of no move.

**Test.** `TestAReplacedTruckHearsWhereItStands`.

**Cost.** Reports that it saves before it has a link or a position still get the first site.
