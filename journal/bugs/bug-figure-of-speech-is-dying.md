# A figure of speech was read as dying

- **Found by** a model tester of reading and grouping, at a0d66152.
- **It shows so:** A call with "my heart stopped when I saw the water" has 114 points, where it had 37. That came with [the fix for stopped breathing](bug-stopped-breathing-is-not-dying.md).
- **Cause:** The signs of dying have "heart stopped", whatever follows it.
- **Open.** No fix was tried, for lack of time.
- **Test:** `feature.TestAFigureOfSpeechIsNoSignOfDying`.
