# Runs of the recorder

A model tester's recorder runs real processes under load and faults, and checks what clients saw against the promises. Every run is listed.

| Code | Seed and options | Breaches |
|---|---|---|
| d2f32024 | 4801, 220 s, `--roam 0.1` | R2 13, R4 88, U4 131, O1 10, R9 2, C19 4, C3 2, C9 1, R8 1. The whole machine stood still for 12, 9 and 86 s, and the hubs ignored the wall clock's jumps. The checks of R4, U4, O1 and R9 go by that clock. |
| With gathering and a larger share for corrections | 4801, the same | C19 2, C3 3, R8 1 |
| The same | 4811, 200 s, one hub, districts | A8 3, C19 2 |
| The same | 4812, 200 s, three hubs, districts, mirrors | A8 8, C19 1, U14 1, R8 1 |
