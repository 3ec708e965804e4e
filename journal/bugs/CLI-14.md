# `export | import - --replace` undid writes that were confirmed while it ran

**Found by** a model that tested the clients and connectors, while 0.5.0 was being made.

**How it showed.** The export took its snapshot, and needed some seconds for its first row. A patch, a row and a delete that were confirmed meanwhile were undone, with exit code 0.

**Cause.** A publish keeps the writes since its draft began. The draft was begun before the slow check of a file, but `RowSource` already waited for a stream's first rows in its constructor.

**Fix.** `RowSource` reads nothing until it is asked. A write in the second or so before the command has started is still the manual's case of a write between the export and the import.

**Test.** `CommandOutcomesTest.aReplacementKeepsWhatIsWrittenWhileItAwaitsAStreamsFirstRow`. With the fix taken out, no draft appeared while the pipe was silent: `Expected size: 1 but was: 0`.

**Cost.** None.
