# An inherited `_patch` or `_delete` was dropped

**Found by** a model that read the TypeScript client.

**How it showed.** JSON leaves out what an object inherits. So an instance of a class with a getter `_patch` was sent as a whole row, which erased its other fields. An inherited `_delete` saved an empty row.

**Cause.** The client refused an inherited `_if` or `_revision`, and not the other keys that say how a line applies.

**Fix.** It refuses all five.

**Test.** "a guard or a mark of a line that JSON would drop is refused", in `client.test.ts`, which failed without the fix.
