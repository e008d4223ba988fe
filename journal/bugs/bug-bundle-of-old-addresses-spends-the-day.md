# A bundle's old addresses spend the carrier's day

A model tester found it with `bundle_of_old_addresses_spends_the_day`, on unchanged programs.

**Steps.** Give p01 a `daily_bytes` of 500,000. At p00, save 20,000 pinned reports of different reporters, half with an address, as in "The power is out at 7 Pine Street". Wait until they have been out of the window for two epochs. Cut p00's link, send one plea there, take its bundle and load that at the hub. About 445,000 bytes go to p01, and the command waits. The plea does not arrive, and nor does an answer to a caller at p01. With 20 old reports, both do.

**Cause,** from reading the code. `LoadAtHub` in `ops/transfer/bundle_load.go` sends each lapsed line that gives an address or a contact, the oldest first.

**Fix and test.** None yet.
