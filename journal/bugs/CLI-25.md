# `--ignore _DELETE` still deleted the rows

**Found by** a model that tested the clients and connectors, while 0.5.0 was being made.

**How it showed.** So did `--rename delete=gone` and `--ignore title,_delete`.

**Cause.** Only a key's exact name takes it out ([CLI-20](CLI-20.md)), and a flag that names no column is no error.

**Fix.** A flag whose closest column is a key, and that is not exactly that key, is refused. It can be meant either way, so neither is guessed. Its test showed another fault: beside a column `revision`, a table's `_revision` was taken for a second of that name and became a field, with only a remark. So did `_delete` and `_patch`. A key now shares its name with no field.

**Test.** `MisreadsTest.aFlagThatJustMissesAKeyIsRefused`, which saw no refusal without the fix, and `aKeyThatIsLeftOutOrRenamedIsNotObeyed`, which saved `{"id":"a","delete_2":true}` without the second fix.

**Cost.** `--ignore revision` is refused for a JSON row that has `_revision` and no `revision`.
