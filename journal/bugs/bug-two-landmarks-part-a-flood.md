# Two landmarks part a flood

- **Found by** a model tester, with `two_landmarks_part_a_flood`, on separate processes.
- **Steps:** Pin 120 reports of "Flooding in Belleville" in each of two quarters 1.3 km apart, and 60 between them. In each quarter, ten also name a school or a church.
- **It showed** so: With some draws of the pins there are two rows with one title, each of half the weight. There is one without the landmarks, and there was one at d2f32024.
- **Cause:** `learn/valleys.go` takes any names that three reports use, and ignores the name that both sides share.
- **Fix:** The fourth attempt, at the end. The first three fused two floods, or still parted one, and were undone.
- **Test:** `events.TestTwoLandmarksPartNoFloodThatAllNameAlike`.

## Failed attempts

1. "Heed names when joining far streets, parting floods and holding towns apart" let no valley part two sides that mostly give a shared name. A model tester's `hashtag_fuses_two_floods` showed two towns in one row. `TestATagOrACountyThatAllAddFusesNoFloods` holds that case.
2. "Part only a street's own troubles at gaps, and let no tag or county fuse towns" did so only if the sides' own names are buildings or roads. [A city's name then fused floods](bug-city-fuses-two-floods.md) up to 6 km apart, the widest gap tried.
3. "Let a shared name bridge only a narrow, wet valley" also required middles within 1.8 km, and some pins between them. That parted far floods, but the counts between near ones overlap.

The table gives the third attempt's errors in 100 draws of each scene, with quarters 1.3 km apart. The two floods lack the 60 reports between the quarters.

| Least pins between, for each pin across a middle | One flood is parted | Two floods are fused |
|---|---|---|
| No shared name bridges a valley, as now | 96 | 1 |
| 1/4, as committed | 10 | 2 |
| 1/5 | 5 | 20 |
| 1/6 | 1 | 45 |

A quarter was the best trade, but it failed one of the test's 16 scenes, and was not scored on storms. A further attempt could start there.

## The fix

The earlier attempts asked what sort the two names are. `isWithinOnePlace` asks how many give them: at most a sixth of each side, while most on both sides give one other name. The floods that attempt 2 fused had four in ten.
With that, the third attempt's bar could be lowered. These are 40 new draws of each scene.

| Least pins between, for each pin across a middle | One flood is parted | Two floods are fused |
|---|---|---|
| No shared name bridges a valley | 38 | 0 |
| 1/4 | 3 | 3 |
| 1/5, as kept | 0 | 4 |
| 1/7 | 0 | 23 |

**Cost.** Those 4 in 40. Without their landmarks, the same two floods were one row in all 40 draws, before and after.
