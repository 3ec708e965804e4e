# `--ignore _delete` still deleted the rows

**Found by** a model that tested the clients and connectors, while 0.5.0 was being made.

**How it showed.** So did `--rename _delete=gone`, and `--ignore _revision` left the lines judged by it.

**Cause.** The three keys were read straight from the row.

**Fix.** A flag with a key's exact name takes it out. A name that is only close does not, or `--ignore revision` would switch revisions off.

**Test.** `MisreadsTest.aKeyThatIsLeftOutOrRenamedIsNotObeyed`. Without the fix the line was `{"id":"a","_delete":true}`.

**Cost.** None.
