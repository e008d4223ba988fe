# An evacuated town's buildings fused

- **Found by** a model tester, with `grouping/evacuees_fuse_a_towns_events`.
- **It showed** so: Most people wrote from far shelters, and some added their town's name. In one storm of five, 1,000 reports of people trapped in a church had no row.
- **Causes and fixes.** The script showed the first two. Random towns, with other names and shares, showed the rest.

  | Cause | Fix |
  |---|---|
  | A name was a town's only if most of its uses followed a building that the lexicon knows. Otherwise one event went by it. | It is a town's too if it often follows names that are pinned far apart (`holdsScenes`). |
  | A group with few pins was sent to any event that shared a name with it and had twice the pins. | A scene with three pins and a proper name of its own stays (`isOwnScene`). |
  | A heavier event that went by "nursing home" took the reports that gave another's whole name. | Once a phrase is an event's whole name, its parts add no odds (`nameHits`). |
  | An entry left out its proper name if plain words in it matched the same reports. | Plain words stand in for no proper name (`worthSending`). |
  | A far pin's witnesses were sought in a sample of mostly unpinned reports, so a scene could lose its pins. | They are sought among the pins too (`farFromCloudlets`). |

- **Tried and replaced:** "Keep an event's proper name beside the plain words in it" asked that a quarter of the reports give the name. An event that had drawn in the vague reports fell below that.
- **Test:** `TestEachBuildingOfAnEvacuatedTownKeepsItsRow`, in `test/events`.
- **Cost:** A report that gives only the town counts for no building where several have its trouble. If many do, they are `unresolved`. Entries may carry more names; the bytes were not measured.
  "The nursing home", in a town with two, may still count for the wrong one. The scores are in [the entry on unpinned groups](bug-unpinned-groups-lost-their-town.md).
