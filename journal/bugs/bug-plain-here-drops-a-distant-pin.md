# A plain "here" threw a distant pin away

**Found by.** `feature.TestAFixKeepsItsErrorOnTheLink`, when it was run with 300 cases.

**How it showed.** "We have no water here", with a pin 300 km off, was put at the cloudlet's site. Without "here" the pin was kept as distant.

**Cause.** A plain "here" meant the site even if a pin was out of its reach. The last release has the same code.

**Fix.** Such a pin is kept as distant, since it may be the site that is wrong. "Right here" and the form's tick still mean the site.

**Tests.** `feature.TestAPlainHereThrowsAwayNoDistantPin`. The test that found it passes 3,000 cases.

**Cost.** If the pin is merely stale, the report is no longer put near the site.
