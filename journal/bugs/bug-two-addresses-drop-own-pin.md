# A phone that names two addresses loses its plea's pin

A model tester found it with `two_addresses_drop_own_pin`, on unchanged programs.

**Steps.** As one reporter, with one unchanging pin, report eight different troubles: power, flood, gas, a tree, water, a roof, food and a road. End one with "at 12 Elm Street" and one with "at 14 Elm Street". Three epochs later, send "My father is not breathing" with that pin. Its row has no position, and the receipt has no warning. With one address, the pin stays. One run also lost the pin with no address, and one of the eight from a second reporter.

**Cause,** from reading the code. `isOnePhonesFix` in `step/learn/piles.go` spares only one sender with one address, and a call on a default point loses its pin outright.

**Fix.** A default gains a new sender or a new address with most reports. A point with at most five of each, and over twice as many reports, is a household's.

**Test.** `learn.TestTheFixOfAHouseholdIsNoPlaceholder`.

**Cost.** A desk of a few operators that gives its default point to calls keeps it until it has named six addresses, or one that belies it.
