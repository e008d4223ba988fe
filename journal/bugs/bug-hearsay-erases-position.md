# Hearsay erased the position that two witnesses gave

- **Found by** a model tester of the events.
- **How it showed.** A fire that two people pinned lost its position when 20 others told of it from home.
- **Cause.** A scene needed three pins, so the witnesses' were hearsay too, and a shape that was drawn from hearsay is erased.
- **Fix.** A compact shape stays if two senders pinned its middle. A close pair also keeps its pins where chance would seldom make it.
- **Test.** `TestHearsayLeavesAnEventWhereTwoWitnessesPinnedIt` in test/events.
- **Cost.** If two people in one home are the first to tell of an unlisted place, it is shown at that home until witnesses pin it.
- **What failed.** Nothing.
