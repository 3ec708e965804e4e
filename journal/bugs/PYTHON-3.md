# PYTHON-3: a list of URLs raised "unhashable type"

**Found by** a model that set up a marketplace from the manual.

**How it showed.** The manual says to make a client with several URLs, and its TypeScript example has a list. `Tidemark([first, second])` raised a `TypeError` from inside `urllib`.

**Cause.** The client took URLs only as separate arguments, and the manual did not say so.

**Fix.** Each argument is a URL or a collection of URLs. Anything else gets the error that says what a URL is.

**Test.** `test_takes_urls_one_by_one_or_in_any_collection` and `test_says_what_a_url_is`. Both failed without the fix.
