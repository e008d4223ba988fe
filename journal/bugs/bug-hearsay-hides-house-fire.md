# A house fire that many reported was dropped as hearsay

- **Found by** a model tester of the rankings.
- **It showed** so: Twenty reports of "Fire at 12 Elm Street" from across town gave no row, and nothing `unresolved`.
- **Cause:** Learning declined far-flung pins with one address or street, and made nothing of them.
- **Fix:** As for [a bridge told of from home](bug-told-from-home.md), for addresses and streets too.
- **Tests**, in `test/events`: `TestOnePlaceThatIsToldOfFromHomeIsOneRow`. The learner's scenario "hearsay about one street" had demanded no event, and demands exactly one.
- **Cost:** The old rule also hid a generated rumour about one corner, whose denials and questions the reader takes for trouble. It ranks, about 12th, on the daily case with seed 9701: 24.0 events shown once and F1 0.940, against 24.6 and 0.953. Learning cannot tell it from a real fire.
