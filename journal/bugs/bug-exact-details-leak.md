# An exact feed was not redacted when it asked to be, and an exact webhook took plain HTTP

**Found by.** A model tester of the feeds, and a model's reading of the code.

**How it showed.** With an exact feed's token, `Crest-Role: viewer` gave names, phones and house numbers in all four formats. `crest webhook add http://… --exact` was accepted for any host.

**Cause.** The header took the lower of two roles, but an exact feed and a crew rank below a viewer and see more. Any other spelling of the header was ignored. Nothing compared a webhook's role with its address.

**Fix.** The header makes an exact feed a feed, and is refused for a crew or with any other value. An exact webhook needs `https`, or an address on the hub's own machine.

**Tests.** `api.TestNoTokenThatAsksAsAViewerSeesMoreThanOne`, `api.TestCallersDetailsGoToNoOtherMachineInClear`.

**Cost.** A dispatch system without TLS needs a tunnel from each hub.

**Left.** Such a webhook that an earlier release added goes on sending, and is the trouble `webhook-in-clear`. Stopping it would cut a dispatch system off from grave scenes in the middle of an upgrade.
