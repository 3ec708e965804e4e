# CONSOLE-1: the list of collections left most of them out

**Found by** a model that tested the console in a browser.

**How it showed.** With 600 collections the list ended at 200, with no Next. With 2,113, Next skipped 1,800.

**Cause.** The pager fetched 2,000, and the table drew only 200 of them.

**Fix.** The table draws the whole page, so there is one limit.

**Cost.** The browser compares up to 2,000 rows a second.

**Test.** `shown.test.js` walks the pages of both sizes in Chromium. Both failed without the fix.
