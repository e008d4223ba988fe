# Cries for help were no calls

A model tester found it, with the script `help_with_fire_is_no_call`. "Send help" and "Help! My house is on fire" reached no row. Nor did run-on texts (`need_of_help_waived`).

**Cause.** A need of help counted only where no trouble was named, and any "not" or "if" in its clause waived it.

**Fix.** A cry or a need counts beside any trouble that can kill. Only a word right before the need waives it.

**Test.** `feature.TestACryBesideAPerilOrInARunOnTextIsAPlea`.

**Cost.** More vague requests become calls.

**A later comparison** of 40,000 generated reports with 2a105fa showed that "We are at 1775 block of Cotton Avenue and flooded. send help" had stopped being a call. "Send help", or "911 not answering", now counts beside a peril if its sender says "we are" or "I am". Of those reports, 1,714 had ceased to be calls, and 873 had become calls.
