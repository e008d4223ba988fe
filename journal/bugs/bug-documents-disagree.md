# The documents disagreed in twenty places

**Found by.** The model that listed the promises.

**How it showed.** Two pages gave different roles, limits or defaults for one thing. The OpenAPI file lacked `prepares`, and an empty ranking had no
`totals` although the contract gives every ranking some.

**Cause.** Pages were changed one at a time. The OpenAPI test saw only the fields that its own requests happened to fill.

**Fix.** Each page says what the code does. Where that was less than the contract, the code changed: an empty ranking has `"totals": {}`. Four were no
conflict, and are left: goals against limits for a loaded machine (deadlines, memory); the fleet's clock, which is the one that the leading hub goes
by; and open calls, which include the acknowledged ones until someone closes them.

**Test.** `api.TestTheOpenAPIFileNamesEveryFieldThatAReplyCanHave` goes by the replies' types, and `rulings.TestAnEmptyRankingHasTotals`. The prose
has no test.

**Cost.** Nothing measurable.

**Tried and failed.** Nothing.
