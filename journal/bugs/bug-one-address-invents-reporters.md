# One address can keep 2,800 invented reporters (open)

**Found by.** [The form's design](../citizens-form.md) admits it.

**Cause.** Reporters are anonymous, and phones behind one router share an address.

**Why it is not fixed.** One machine that clears its cookies sends exactly the requests of a shelter's phones behind a router, so any rule counts both alike. A lower limit was tried, and counted 400 real phones as 101. Telling them apart needs a proof of identity, which the form does not ask for.

**Test.** `intake.TestOneMachineThatClearsItsCookiesIsOneReporter`, marked `one-address-invents-reporters`.
