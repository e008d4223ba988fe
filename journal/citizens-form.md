# The form: who is a reporter, and how many can one address invent

## Problem

A reporter has one vote on an event. An app sends a device id; a form in a captive-portal browser may have no
script, no cookie and no file picker. One person's repeats should be one vote, a volunteer's tablet should be
many, and a shelter behind one router must not be shut out. No source of identity gives all three.

## Naming the reporter

`TestWhoCountsAsOneReporter` sends 30 reports in each of seven ways. The last column is what it measures; the other
designs were judged by reasoning, and not built.

| Senders | Should be | A new name with each form | A cookie alone | The address alone | Chosen |
|---|---|---|---|---|---|
| One phone whose address changes | 1 | 30 | 1 | 30 | 1 |
| One phone without cookies | 1 | 30 | 30 | 1 | 1 |
| The same, changing address, by the receipt's link | 1 | 30 | 30 | 30 | 1 |
| 30 phones behind one router | 30 | 30 | 30 | 1 | 30 |
| 30 phones without cookies | 30 | 30 | 30 | 30 | 30 |
| The same behind a listed gateway | 30 | 30 | 30 | 1 | 30 |
| A volunteer's tablet, for 30 people | 30 | 30 | 1 | 1 | 30 |

The chosen design takes the receipt's link, then a cookie, then a hash of the address. It is wrong for people without
cookies behind a router that is not listed, who count once, and for one person with two browsers, who counts twice. Adding the
user agent to the hash was rejected: many phones give the same one, and anyone can change it.

Whether cookies work is known only when the form comes back. A redirect could test it first, at the price of a second
request. Instead the form carries both names. A retry's key is reporter and id, so the choice must not change between a
form and its resend: the cloudlet first looks for the id under each name that it could have used.

## The limit

A token bucket for each address counts names that are new, not reports, so a known sender is never slowed.
The first figures, 100 at once and one each 5 s, were a judgement, not a measurement. A busload fits the burst. A mean cloudlet takes 1.4
reports a second, so a whole busy site behind one router does not fit, and has to be listed as a gateway; the status names it.

A 429 suits a program, which retries. A person who is turned away may not. So the form saves such a report under
one shared reporter: the text reaches the log, and the flood gets one vote. The API cannot do the same, since
changing a report's reporter would change its retry key.

Names are forgotten an hour after they were admitted, used or not. If use kept them alive, an address could collect
17,000 a day and vote with them all. `TestAnAddressCannotHoardNames` held it to 920 over a day of trying.
That is still enough to put an invented event in most rankings: the limit buys commanders time, and no more.

An import from another machine would take 3.6 hours for Houston's 2,663 rows at that rate. It sends the cloudlet's token,
and without one it stops at the first 429 and says so.

## Landmarks

A list of thousands cannot fit in 30 KB, and a search needs a script or another round trip. The form lists the nearest 150,
and any other place can be typed, since the rules find it in the text. With 20,000 places the Spanish form is 18.6 KB for
names like "Puente Pelícano 00001", and at most 21.1 KB for names of 200 bytes.

A landmark was first sent as a pin and a tag. A pin alone at the cloudlet's own shelter would be taken for the sender's position,
and one without an accuracy would claim 50 m for a town. The pin says 1,250 m, and the name refines it. That was a mistake:
the tag gave a kind, so "my grandmother is alone" near Mill Bridge became a bridge down, and the pin beat a place in the text. The landmark
and the typed place now have fields of their own.

## What the browser showed

The handler's tests passed while the Back button made a second report. The form was posted to its own address, which
drops it from the browser's cache, so Back fetched a form with a new id and the browser filled in the old text. Only Chromium showed it.
The form now posts to `/send`. A browser that fetches it anew all the same sends a second report, but under the same reporter.

## The limit was wrong for the commonest shelter

The first limit took an IPv6 /64 for one address. That is one Wi-Fi, so of 400 phones the last 300 shared a vote, in a
ranking marked complete. One router had the same fault unless someone had listed it. The board had a panel for this, and
its test fed it by hand: nothing carried the count over the link. Only a test on a running cluster showed that.

| Design | 400 phones, IPv6 | 400 behind one router | One machine's flood, at once |
|---|---|---|---|
| 100 for each address or /64 (first) | 101 | 101 | 100 |
| 100 for each full address | 400 | 101 | Without end on IPv6, and unseen |
| 500 for each address, 5,000 for a /64 (chosen) | 400 | 400 | 500; 5,000 if it changes its IPv6 address |

The last row is `TestFourHundredPhonesOnOneNetworkEachCount`; the others follow from their rules. Nothing in a request tells
a router from a liar, so the choice is which error to make. A flood is seen and can be ruled false; a shelter that
counts as one is a wrong answer about real people. A refused name takes nothing from its network's allowance, so one
address cannot starve its neighbours. Names can now be hoarded up to 2,800, not 920.

Phones without cookies behind a router had a second, silent way to share a vote. The browser's kind is now in the hash,
although that was rejected above: alone it is weak, but ten different names from an address prove it shared, and from then on
each form is its own reporter. A crowd of identical phones without cookies still counts once; its sixth report raises the warning.

## Corrections

A correction used to be only a second report by the same reporter: no second vote on one event, but a second event
if the place had changed, and the old text stayed on the board. Now it names what it replaces.

- **By seq or by id.** The tally wants a seq. But seqs change when an export is imported, and when held reports enter
  the log. So a report also keeps its original's id, and the store's writer works out the seq as it numbers the report. Held
  reports enter in the order of their hashes, which would put half of all corrections before their originals; they are now sorted.
- **A chain, not a tree.** A later photo was a copy of the report, so a correction would have left that copy standing. Now every
  change is the next version, with the id `FORM.N`, and carries the photos along. The newest is found by counting up, with no new index.
- **Going back and changing the text** may be a correction, a second report, or the next person in a queue. Guessing
  "correction" would let a volunteer erase one person after another, so the form asks. With "for someone else" ticked it
  does not: the id comes from the words, so each different text is a new person and a resend is still a retry. A volunteer who
  goes back to mend a typo makes two reporters. That was judged better than an unsaved form for each person.
- **Old logs.** The new fields follow the old ones, and are left out when empty, so old records and their retries keep their bytes.
  The format number still rose: an older crest would take the longer records for damage, and give them up.

## Keeping text

| Loss | Cause | Now |
|---|---|---|
| The address, on going back | `autocomplete="off"`, which also stops the browser from restoring it | Removed. The contact is a textarea, which is restored but never suggested to the next person |
| All, on changing language | A link | A button that posts the form. It comes last in the page, or Enter would press it |
| All, with 230 MB attached | Refused by its length before a byte was read | The excess is read and thrown away, since a browser shows no answer while it is still sending |
| All, when a photo breaks off | One failure for the whole request | The photos come last, and a whole text is saved |

Saving the text first and the photos as a second version would also survive a crash during the upload. It would double the
records of every report with a photo, for text that had no receipt yet, and was not built.

## Telling a photo's true outcome

`BenchmarkExamine`, on a 12-megapixel JPEG of 0.83 MB and a busy machine:

| Check | Time | Memory | Finds a photo cut short |
|---|---|---|---|
| The header (first) | 0.09 ms | 0.1 MB | No |
| The header and the end marker (chosen) | 0.95 ms; 0.33 with a reused buffer | The file | Yes |
| Decoding it | 110 to 130 ms | 19 MB | Yes, and damage in the middle |

Decoding alone is over twice the 50 ms allowed for a receipt. The end is searched for after the header's segments, since a
thumbnail has an end of its own, and not only in the last bytes, since phones append films. Of 522 images from libraries' test data
and system packages, in all five formats, none was wrongly called cut short, and none that failed to decode when cut to 60% passed.

## What the checks cost a busy cloudlet

Warning of an impossible pin means reading the report before its receipt. A loop over one text said 10 µs, which was wrong:
real words miss the reader's caches. `BenchmarkText` and `BenchmarkPhotos`, on two pinned cores of a busy machine, two runs each:

| | CPU a report, 256 senders | p99 receipt with photos |
|---|---|---|
| e62e221 | 118 to 124 µs | 31 to 34 ms |
| Every pinned report read; a new buffer for each photo | 187 to 188 µs | 59 to 70 ms |
| Only pins out of reach read; buffers reused | 112 to 130 µs | 47 to 49 ms |

The last lost a real warning: a relative in the next city, whose pin is possible and whose words show it is not the scene.
So pins out of reach are always read, and the others up to 500 a second, which is 350 times the mean load.
One run of that, on a quieter machine, gave 91 µs and 39 ms. An exact shortcut has since replaced the rate: see hot-paths.md.

## Where each field case is held

| Case | Tests |
|---|---|
| Ten resends around a restart | `TestTenRetriesAroundARestartSaveOneReport`, `TestKillingACloudletUnderLoadLosesNothing`, `TestAResentFormIsOneReportWhateverChangesBetween` |
| A resend with other text | `TestReceiptRetryAndConflict`, `TestAConflictKeepsTheTextAndItsCorrectionIsNoSecondVote` |
| A turned photo with GPS tags; HEIC named `.jpg` | `test/photos_test.go`, `TestABadPhotoIsSaidPlainlyAndCostsNoText` |
| No scripts, cookies or file picker | `TestInABrowserNothingTypedIsLost`, `TestTheFormOffersANewLandmarkAndItsReportsAreRankedThere` |
| Wrong clocks | `TestOneDeviceIsOneVoteWhateverTimeItClaims`, `TestTheMachinesOwnDateDecidesNothing`, `TestEachTroubleShowsOnThePageAndInTheMetrics` |
| 200 reports without a position | `TestUnplacedReportsMakeNoGiantEventAtTheirShelter` |
| A short row, imported twice | `TestAShortRowIsNamedAndASecondRunAddsNothing` |
| A flood from one device; a volunteer | `TestOneDeviceIsOneVoteWhateverTimeItClaims`, `TestAFloodOfNewReportersIsRefusedAndNobodyElse`, `TestWhoCountsAsOneReporter` |
| A filling volume | `TestAFillingDiskRefusesPhotosThenTextButNotCuts`, `TestVolumeFilledToTheLastByte`, `TestTheFormOnAFillingDisk` |
| Unsynced writes dropped | `TestPowerCutLosesNothingAcknowledged` |
