# A district's token closed another district's event

**Found by** a model tester, with `district_closes_split_part_elsewhere`.

**How it showed.** A fire in the west was split, and one part became the east's event of 105 reporters. The west's token resolved its own event, with a `last_change` from before the split. The east's event was closed too.

**Cause.** A closing takes the parts of a split that its author had not seen, and the hub checked the district of the named event only.

**Fix.** The hub [refuses](bug-closing-takes-just-announced-merge.md) a closing that crosses an announced split. `TestAClosingIsNotTakenToKnowOfAMergeThatItsAuthorMissed` shows it.
