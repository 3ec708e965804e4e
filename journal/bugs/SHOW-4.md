# SHOW-4: the console showed the wrong rows, and blamed the node

**Found by** a model that checked 0.4.0 independently, by looking at status and the console under faults.

**How it showed.** A blocked draft showed the last collection's rows, and then said that the node did not answer. A field named `constructor` showed JavaScript's source.

**Cause.** The table was cleared only if the collection's status was missing when it was drawn. The page gave up after 4 s, and a search takes 5 s to time out. Fields were looked up with their object's inherited properties.

**Fix.** Choosing a collection clears the table. Calls about one collection wait longer than the node does, and a new version no longer overtakes a search under way. Rows, highlights and indexes are read by their own properties.

**Test.** The first two tests of the console's `unknown.test.js`, the second with a faked slow reply. Against 0.4.0 the cells were `function Object() { [native code] }`, and the other collection's `oak`.

**Cost.** None.
