# An exact feed was not redacted when it asked to be, and an exact webhook took plain HTTP

**Found by.** A model tester of the feeds, and a model's reading of the code.

**How it showed.** With an exact feed's token, `Crest-Role: viewer` gave names, phones and house numbers in all four formats. `crest webhook add http://… --exact` was accepted for any host.

**Cause.** The header took the lower of two roles, but an exact feed and a crew rank below a viewer and see more. Any other spelling of the header was ignored. Nothing compared a webhook's role with its address.

**Fix.** The header makes an exact feed a feed, and is refused for a crew or with any other value. An exact webhook needs `https`, or an address on the hub's own machine.

**Tests.** `api.TestNoTokenThatAsksAsAViewerSeesMoreThanOne`, `api.TestCallersDetailsGoToNoOtherMachineInClear`.

**Cost.** A dispatch system without TLS needs a tunnel from each hub.

## A webhook that an earlier release had taken went on sending in clear

At first it was only made the trouble `webhook-in-clear`, since stopping it would cut a dispatch system off from grave scenes in the middle of an upgrade.

**Fix.** It is sent what a plain feed is. The receiver still hears of each grave scene, and can read the details with a token. The exact pushes that the earlier release left waiting expire before the first look, and what is still so is pushed anew. They cannot be redacted afterwards, and a look before the expiry would have marked their calls as told.
A prefix of the ID tells the new pushes from the old, so the ledger's format is the same, and a change of leader repeats nothing.

**Test.** `api.TestAnEarlierReleasesExactWebhookWithoutTLSIsSentEachSceneAndNoDetails`.

**Cost.** Such a receiver gets no house numbers or exact positions until the webhook is added again with `https`. The changelog says to do that before the upgrade.
