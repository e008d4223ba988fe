# A scene lost its position when the household with the pin was rescued

- **Found by** a model tester, in a browser.
- **It showed** so: one of a house's five households gave a pin. Once four were rescued, that one among them, the crew's page said "No position is known", with no Navigate.
- **Cause:** A scene is made only of rows that are not closed.
- **Fix:** The index lists each closed row that has an exact position under its house or building. A scene without one shows that of a closed row which would be among its members, unless two such rows disagree. Remembering the position with the scene would have been less code, but a hub that had restarted would then differ from the others.
- **Test:** `api.TestASceneKeepsThePositionOfACallThatIsClosed`.
- **Cost:** One key for each such closed row, and one look in the index for each listed scene that has an address and no position.
