# A shared `reporter` and `id` withdraw another device's report

- **Found by** a model's review of known limits, with [a stranger's bare address](bug-bare-address-after-a-stranger.md).
- **It shows** so: Two devices send as one `reporter`, with the same `id`, at two cloudlets. One moves to the other's cloudlet, and withdraws its report by `corrects_id`. The other's plea is withdrawn.
- **Cause:** That pair is all that names the report. At one cloudlet, the second report gets 409 instead.
- **Test:** `intake.TestAWithdrawalSparesAnotherDevicesReportWithTheSameID`, marked as open. In its control, each device has its own `reporter`.
- **No fix exists.** Let the first device send the withdrawal instead, to take back its own plea. Each cloudlet gets the same bytes at the same times, and behind a router from the same address.
  The plea must go in that history, and stay in the other. To refuse both would need every `reporter` and `id` known to the whole fleet, cut off or not, and would leave the first device no way to withdraw by `id`.
- **The way round:** `corrects_origin` names just one report, as `strays.TestAWithdrawalByOriginEndsResentCopiesAndSparesANamesake` shows. The form makes up ids that no other device has.
