# Half of an emoji in a request got 500

**Found by** a model that tested tokens, TLS and bad input.

**How it showed.** A filter, facet or cursor with half of a surrogate pair got 500 from a node that had to pass the request on.

**Cause.** Only some strings were checked, and some only where the collection's fields are known. Such a string cannot be encoded for the wire.

**Fix.** `JsonSkim` checks every string of every request, before it is bound.

**Test.** `RequestsTest.halfOfACharacterIsRefusedWhereverItStands`. Without the fix the request is read with no error.

**Cost.** A query for your own engine may no longer hold such a string either.
