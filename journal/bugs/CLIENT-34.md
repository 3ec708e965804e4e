# CLIENT-34: the TypeScript client dropped a guard that was a function

**Found by** a model that tested the fix of [FIND-17](FIND-17.md). Rank 1, though most forms take a type error.

**How it showed.** A delete with `_if: () => [...]` or `_revision: () => 3` removed a row that the guard would have kept, with no error. A bound whose `toJSON` gave `undefined`, or that was a getter of a class, was dropped too.

**Cause.** `JSON.stringify` leaves out such values. The client looked for them only under the names of a filter's bounds.

**Fix.** `stringify`, which writes every request, refuses any value other than `undefined` that JSON would leave out, under any key. That replaces the check of 7ecc68c8. JSON never visits what an object inherits, so `requireOwn` refuses an inherited bound, `_if` or `_revision`.

**Cost.** A row that has a function or a symbol as an own property is refused, where that property was dropped. The methods of a row's class are still ignored.

**Test.** "a guard that JSON would drop is refused" in `client.test.ts`, which failed without the fix.
