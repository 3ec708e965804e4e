# CONSOLE-3: the console misled in five small ways

**Found by** a model that tested the console in a browser.

| how it showed | cause | fix |
| --- | --- | --- |
| With no coordinator, the banner blamed the page's own node. | Not traced, since it no longer showed. The node now answers within 2.5 s, and the page waits for 4. | A test was added. |
| Numbers of 15 digits were cut short. | An ellipsis | The label wraps. |
| A minute without writes was drawn as 0 ms. | Empty samples were plotted. | The line has a gap. |
| Rows showed 20 of 3,002 without saying so. | It gave only the total. | It says so. |
| A shard that was down gave a bare socket error. | The node passes on its last failure. | The page first says that not every shard can be searched. The API's message now names the shard before that failure. |

**Cost.** None.

**Test.** `shown.test.js` has each. Those of the second to fourth failed without their fixes, and the bare error was seen in the same browser.
