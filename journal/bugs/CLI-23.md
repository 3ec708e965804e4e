# `import --patch` did not say that it had deleted rows

**Found by** a model that tested the clients and connectors, while 0.5.0 was being made.

**How it showed.** A file had two deletes and a patch of an unknown id. It deleted both rows, and said only "No row was patched".

**Cause.** The report counted patches alone.

**Fix.** It also counts the other lines. The exit code stays 1, since the patches' ids may be spelled otherwise.

**Test.** `CommandOutcomesTest.anImportWhosePatchesAllMissSaysWhatElseItSaved`. Without the fix it printed only "No row was patched".

**Cost.** None.
