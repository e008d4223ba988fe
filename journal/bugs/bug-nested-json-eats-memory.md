# Deeply nested JSON took a gigabyte

**Found by** a model tester, with `nested_json_eats_memory`. Sixteen reports of 256 KiB of `[` came at once.

**Cause.** The fast decoder recurses without a limit.

**Fix.** A report with more than 256 opening brackets goes to the standard library's decoder.

**Test.** `TestDeepJSONIsRefusedWithLittleStack`.

**Cost.** None.
