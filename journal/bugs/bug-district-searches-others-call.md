# A district's token can search another district's message

**Found by** a model tester, with `district_searches_others_call`. A row that hides the message still shows its head count and depth. 2a105fa shows it too.

**Steps.** Load two districts. One device calls from the west, and then sends "Our shop at 40 Cypress Lane is flooded", pinned in the east, with a contact, 17 `people` and 93 `water_cm`. The west's commander gets 403 for the eastern row. The western row shows 17 and 93, and `/v1/calls?q=` finds it by "Cypress" and by the phone number. Nothing shows if another device sends the second message.

**Cause,** from reading the code. `narrowCall` in `api/scope_calls.go` runs after the search and the weighing, and removes only texts and contacts.

**Fix, test and cost** are in [the entry on tokens for districts](bug-district-token-crosses-its-border.md).
