# An event beside its cloudlet had two rows

**Found by** scoring `nameless` 88101 against 21001be6. It had lost an event and two points of F1.

**How it showed.** A third of the reports of the injured at some flats, 50 m from the cloudlet, made a second row "near" them.

**Cause.** Bare reports of the hurt join only an event at the cloudlet itself, and that meant on its very point.

**Fix.** Within `scene_m` will do. The seed is now 0.4 points above 21001be6.

**Test.** `events.TestBareReportsAtTheCloudletBesideAnEventCountForIt`.
