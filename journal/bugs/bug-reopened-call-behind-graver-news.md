# A reopened call was not on Live behind five graver messages

- **Found by** reading the fix for [thanks that kept grave news off Live](bug-thanks-keep-grave-news-off-live.md), which had this cost.
- **It showed** so: "The boat left without us", after a closing, was on no line of Live while five scenes had unread words of danger.
- **Cause:** Both kinds of news shared five places. Whichever came first could push out the other.
- **Fix:** Reopenings have five places of their own, the newest first, below the five gravest. A scene that is in both is listed once. `show=reopened` gives them to a district's page.
- **Test:** `board.TestAReopenedCallIsOnLiveThoughFiveScenesHaveGraverNews`.
- **Cost:** Live can have 15 lines above the ranking. A further page of scenes is worked out only while over five have news.
