# A report's unknown fields were dropped silently

**Found by** a model tester, with `unknown_fields_dropped_silently`. Only the name of that find survives, so the case was worked out from the code.

**Cause.** A field such as `phone` or `lat` was ignored, and the receipt did not say so.

**Fix.** The receipt's warnings name those fields. They are still not saved. A refusal would lose the plea too.

**Test.** `TestUnknownFieldsWithValuesAreNamed`.

**Cost.** Each report is parsed twice.
