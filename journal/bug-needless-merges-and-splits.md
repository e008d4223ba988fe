# Needless merges and splits

Open, as `needless-merges-and-splits`. The goal is one an hour. [Needless changes](needless-changes.md) and [fitted joins](fitted-joins.md) have the causes, the attempts and the figures.

`identity.TestALightLoadKeepsItsIDs` ranks an hour of 1,500 reports at 5 cloudlets, in about a second.
