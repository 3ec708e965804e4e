# ROW-34: a patch of rows with more index than their neighbours was saved and never served

**Found by** a model that checked recorded histories of drafts and patches.

**How it showed.** All rows had about 1 KB, and a tenth had theirs as part numbers in a text field. On nodes 81% full, a batch that set the price of 855 of those got 200. The collection was then `blocked`, with all later writes.

**Cause.** [ROW-11](ROW-11.md)'s fix lists a segment's large rows. It chose them by their values' bytes, and spread the indexes over all rows in proportion. These rows took five times what that said.

**Fix.** A row is weighed with its own part of each index. For a text index the engine works that out from the postings: each costs its width, and a share of its term's entry. Patched rows are built in parts, each with its own terms, so a term is shared only among as many rows as one part would have. Any other index is spread over the rows that have a value for its field.

**Test.** `RowSizesTest`, where the listed rows must be just the wordy ones, at within a fifth of what they take when built alone. Without the fix it listed 0 of the 50.

**Cost.** One more pass over each text index that is built, which was not timed. A batch of patches needs more room where rows are uneven in this way.
