# Reloading a receipt removed confirmed photos

**Found by** a model tester, in Chromium. A correction removed the photos sent before. Two more were added at the short address. Reloading the correction's receipt removed those too, and was green.

**Cause.** A reload posts the form again, and `saveVersion` applied its `drop` to the newest version. The check for unseen words had the same flaw in another shape: it compared only the version that the form saw with the newest, so after A, B, A, reloading B's receipt saved B again.

**Fix.** `sightOf` walks the versions from the one that the form showed. A post replaces only the words and photos that have stood in all of them. The page for a correction moves on to the newest version when it shows that one's photos.

A reloaded post that carries a photo adds it again, even if it was removed since. That cannot be told from sending it on purpose, and loses nothing.

**Test.** `TestReloadingAnyReceiptChangesNothing` mixes corrections, photos, withdrawals, restarts and reloads in four kinds of browser.
