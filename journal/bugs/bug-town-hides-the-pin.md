# A town in a plea outweighed its pin, and the call showed only the town

- **Found by** a model tester, as what [the fix for surnames](bug-surname-is-a-town.md) had left.
- **It showed** so: "My parents are trapped in Garza", with a pin good to 15 m, was drawn 44 km away. That is mostly right. But if Garza was a neighbourhood or a person, no commander could learn where the phone had been.
- **Cause:** A call had one position.
- **Fix:** It also has `SenderAt`, whenever a listed place has put it further from its pin, or from a chosen "Here", than both can be off. The board, the crew's page, the map feeds and the CSV's history show it. A viewer does not get it. A remark in the text would have needed no field, but the hubs read texts for postcodes and towns, and a viewer would have had the position.
- **Test:** `alarm.TestNoWordsMoveACallFromItsPinUnseen`.
- **Cost:** About 8 bytes for such a call, and none for any other.
