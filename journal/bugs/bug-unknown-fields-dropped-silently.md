# A report's unknown fields were dropped silently

**Found by** a model tester, with `unknown_fields_dropped_silently`. Only the name of that find survives, so the case was worked out from the code.

**Cause.** A field such as `phone` or `lat` was ignored, and the receipt did not say so.

**Fix.** The receipt's warnings name those fields. The log keeps them, up to 32 KiB, and exports show them. A refusal would lose the plea too.
They are not in a call's text, since a field such as a timestamp would make each repeat of a plea a new message. A retry may differ in them.

**Test.** `TestUnknownFieldsWithValuesAreNamed` and `TestAnUnknownFieldsValueIsSaved`.

**Cost.** Each report is parsed twice.
