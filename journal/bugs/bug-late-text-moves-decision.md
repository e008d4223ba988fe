# A late text about another house reopens a closed call

- **Found by** a model tester, with `late_text_moves_decision`.
- **Steps:** Give two sites one SMS secret, and cut the second off. From one number, text "We are trapped at 12 Elm Street" to the first and "My mother is trapped at 7 Oak Street" to the second. After 6 s, text "My father is not breathing" to the first. Close Elm Street, and let the link return.
- **It showed** so: Elm Street is open again, with the same texts that its closer saw.
- **Control,** which passes: No link is cut.
- **At 2a105fa:** Right.
- **Cause,** from the code: `showToSamePhone` numbers its roles by the order of the sender's rows. The late row takes the role that the closing named.
- **Fix:** [The rule of kin](bug-graver-plea-lacks-its-address.md).
- **Test:** `scene.TestALateMessageReopensOnlyTheRowsThatGainOne`.
