# A shared `reporter` and `id` withdraw another device's report

- **Found by** a model's review of known limits (K8), with [a stranger's bare address](bug-bare-address-after-a-stranger.md).
- **It shows** so: Two devices send as one `reporter`, with the same `id`, at two cloudlets. One moves to the other's cloudlet, and withdraws its report by `corrects_id`. The other's plea is withdrawn.
- **Cause:** That pair is all that names the report. At one cloudlet, the second report gets 409 instead.
- **Test:** `intake.TestAWithdrawalSparesAnotherDevicesReportWithTheSameID`, marked as open. In its control, each device has its own `reporter`.
- **Fix:** None was tried.
