# `import --replace` discarded a user's draft

**Found by** a model that tested the clients, the command line and engines.

**How it showed.** A filled draft called `import-20250531` vanished when an import of a bad file ran.

**Cause.** An import discards the drafts of earlier imports, and knew them as `import-` and eight hex digits. A date has that form.

**Fix.** The name ends with a checksum of its random part, and only a name whose checksum holds is an import's. A longer random name alone would not do, since users name things after files' digests. A mark in the catalog would be exact, but adds to the API for one command. Reserving the prefix would break users who have such names.

**Test.** `CommandOutcomesTest.aReplacementLeavesAUsersDraftAlone` found the dated draft gone. `StoppedReplaceTest` shows that a killed import's draft is still discarded.

**Cost.** A draft that a killed import of 0.4.0 left must be dropped by hand.
