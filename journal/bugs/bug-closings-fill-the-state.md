# Every closing added a kilobyte to every later step

**Found by.** A model, reading the fix for [the same people lifting a closing](bug-same-people-lift-closing.md).

**How it showed.** After 281 closings of 100 people, the state had 112 KB of their hashes. Each step stores the state and sends it to the other hubs,
so 1,800 closings of larger events would hold each ranking for about 14 s at 1 Mbit/s.

**Cause.** Each closing kept up to 256 people for as long as its event had not returned, which for most is for ever.

**Fix.** All closings share 8,192 people, in equal parts, and the 256 newest keep any; those whose events are still in the catalog go first. A closing
that forgets lets its event return, which is the safe side.

**Test.** `rulings.TestTheStateLevelsOffHoweverManyEventsAreClosed` and `step.TestClosingsShareTheRoomForPeople`.

**Cost.** Past 32 large closings each has a smaller sample than before, down to 32 people.

**Tried and failed.** Nothing.
