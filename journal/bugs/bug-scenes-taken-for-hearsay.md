# Separate, well-pinned fires were fused as hearsay

- **Found by** a model tester of the events.
- **How it showed.** Four fires with five witnesses each, which all named Breaux Bridge or a Baptist church, were one row at none of them.
- **Cause.** A heap of under eight pins was a scene only if the name was unlisted and no heap was larger.
- **Fix.** Pins at which several senders stand together are knots. A name with half of its pins in knots is not hearsay, and a knot that homes would seldom make by chance keeps its pins. A wide group of knots is divided into its scenes.
- **Test.** `TestWellPinnedScenesThatShareANameAreNotHearsay` in test/events.
- **Cost.** Households that each tell twice of one fire at a landmark get a row each.
- **What failed.** With the homes' mean density, a chance knot among 100 homes moved an event, so the density at their middle is used. A pair of witnesses at a namesake took [a further fix](bug-few-at-namesake.md).
