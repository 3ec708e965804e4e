# Numbers in an engine's settings passed through a double

**Found by** a model that read the code, while 0.5.0 was being made.

**How it showed.** `1e400` reached the engine as the string `"Infinity"`, and a long fraction lost its digits. An index's settings did the same.

**Cause.** They were read as plain objects.

**Fix.** A number that a double would change is kept as a decimal (`OpaqueReader`). Any other stays a double, as 0.4.0 stored it.

**Test.** `OpaqueSettingsTest`. Three of its five cases failed without the fix.

**Cost.** Settings that 0.4.0 rounded stay so. This page first said that to repeat their create gets 409, which was a wrong guess: a create compares only shards and fields. One with `1e400` was sent to 0.4.0, and got 200 again after the upgrade.
