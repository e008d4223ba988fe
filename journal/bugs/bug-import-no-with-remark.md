# "No, everyone is out" made a call

- **Found by** a model tester of imports.
- **It showed** so: Six rows about a fence were six calls.
- **Cause:** Anything but a bare no counted as a danger, and its words were dropped.
- **Fix:** A denial, or a no with a remark, is a no unless the remark has a reservation or speaks of harm. Words join the text. Leaving the remark to the reader alone failed: it missed "two are trapped next door".
- **Tests:** `importer.TestANoWithARemarkMakesNoCall`.
- **Cost:** Word lists. A no with a harm in other words is a call only if the reader finds it in the text.
