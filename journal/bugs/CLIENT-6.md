# One bad key stopped all of Python's later writes

**Found by** a model that tested clients, the command line and engines.

**How it showed.** After a write with a Cyrillic key, a line end or a `UUID`, every later write to that collection failed.

**Cause.** The key could not go in a header. The call counted as given up, and its fence was refused for ever.

**Fix.** The key is checked first, as the other clients do.

**Test.** `test_a_key_that_cannot_be_sent_stops_only_its_own_write` raised `UnicodeEncodeError` without the fix.

**Cost.** None.
