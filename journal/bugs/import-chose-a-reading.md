# Import chose one of two readings

**Found by** a model that ruled on the known losses, and by a reading of the importer that followed. Rank 1.

**How it showed.** Each of these exited 0:

- A German price of `1.299` in a file with tabs or bars, in XML or in a JSON string was saved as 1.299.
- A birth date of `5/31/65` became 2065.
- A `stock_on_hand` of 45500 became a date in 2024.
- `Rugs, mats` became two tags, in a column whose other cells had bars between their tags.
- Rows above the header, as in a file that was sorted with it, were dropped without a remark if `--id` was given.
- The `bundles` beside a document's `products` were left out.

**Cause.** Each took the likelier reading.

**Fix.** [A guess may only stop the import](../import-guesses.md).

**Test.** `GuessesTest`.
