# A search with `pin` and an unpinned cursor went back to an older version

**Found by** a model that tested the clients and connectors, while 0.5.0 was being made.

**How it showed.** The Python client had seen version 3. With `pin`, a null `cursor` and a user's `min_version` of 2, a cut-off node answered with version 2.

**Cause.** All three clients guessed from `pin` and `cursor` that a page was pinned, and then left their own version out.

**Fix.** They always send it. Only a node can tell that a cursor is pinned, and it then ignores `min_version`, as does its copy of a last page.

**Test.** `test_a_cursor_that_may_not_be_pinned_carries_the_version` in Python. The other two clients' tests of a pinned read had asserted that the version is left out, and now that it is sent. With the version left out of a later page again, Python's test sent `[9, 2]` for `[9, 9]`, and the other two failed too.

**Cost.** None.
