# An address in an unknown language was dropped as a guess

**Found by.** A model tester who was trying to break the newest fixes.

**How it showed.** The ticked "Estamos presos na Rua Augusta 122" had no place, and joined the scene of its sender's other call.

**Cause.** The fix that keeps a foreign text's first words from being a place dropped every name that the reader could not parse.

**Fix.** A name that has a number, or that one follows as in an address, is the place.

**Tests.** `alarm.TestAnAddressInAnUnknownLanguageStaysThePlace`.

**Cost.** An address in small letters keeps the unknown words before it.
