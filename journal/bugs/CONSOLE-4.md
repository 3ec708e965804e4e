# CONSOLE-4: a click could open another collection

**Found by** CI, in which the console's first test clicked "furniture" and never saw that collection. Rank 3.

**How it showed.** That happened once, and its screen was not kept. The test's own steps did not repeat it in 38 tries. With a list that changed order at every refresh, and a slowed browser, 13 of 61 clicks opened the other collection and ended in the same timeout.

**Cause.** Lists are sorted by urgency, and a refresh rewrote their elements in place, by position. So a link that was being pressed, or had the focus, could become a link to another collection. A refresh could also move the page between the press and the release, and the click was then lost.

**Fix.** A link or button is replaced when what it opens differs, and the focus follows it. No answer is drawn while one is pressed. This holds for collections, drafts, problems and slow changes alike.

**Cost.** The page stands still while a link is held down.

**Test.** `console.test.js` has a click and a key press across a change of order. Both failed without the fix.
