# CLI-32: `import` erased a field that its file had no column for

**Found by** a model that tried public reports about growing services against 0.5.0.

**How it showed.** A stock feed had filled `stock`. An import of the catalogue, which had titles and prices, erased the stock of all 50 rows, printed a remark and exited 0. So did `--replace`.

**Cause.** A row replaces the whole earlier row, and the import never asked what that row held. One patch anywhere in the file also silenced the remark.

**Fix.** If no whole row has a column for some field, `ErasureCheck` fetches that field of the rows that the input replaces, a thousand ids at a time. A value there stops the import, with the field's name and the ways on: `--patch` and the new `--clear`. A file is compared whole before anything is saved. A stream is compared as it comes, and saved up to that row. An import into a draft is compared with the draft and with its collection. [CLI-35](CLI-35.md) widened the rule to fields that only some rows have, and to values that arrive after the look-up.

| also weighed | why not |
| --- | --- |
| Refuse if any row of the collection has a value. | It refuses a file of new rows, and a file of shoes that lacks the books' columns. No filter can ask that of a text or a vector. |
| Copy the old values into the new rows. | A stock update between the read and the write would be undone. |

**Test.** `ImportErasureTest` has files of each format, `--replace`, a draft, a dry run, `--ignore`, a stream, texts and vectors, and the imports that must need no flag.

**Cost.** Nothing if the input has every field. Otherwise one search for each thousand rows.
