# CONSOLE-2: looking at a sleeper woke it

**Found by** a model that tested the console in a browser.

**How it showed.** Text that was left in the search box woke each sleeper that was clicked, and woke it again whenever it slept.

**Cause.** The page took text in the box for the operator's wish to search.

**Fix.** An on-demand collection is searched only at a keystroke or Enter. That holds while it is awake too: a search would keep it awake, and it may have gone to sleep since its status was read.

**Cost.** Its rows do not follow new versions by themselves.

**Test.** `shown.test.js` counts the page's searches across a write and a change of collection. It failed without the fix.
