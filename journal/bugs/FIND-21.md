# FIND-21: a field that was not searched took a query's ranking away

**Found by** a model that did a marketplace's work on Tidemark.

**How it showed.** Every row had the keyword `organic=false` or `organic=true`. The 200 titles with "organic" then all scored alike, whatever their boosts.

**Cause.** The summary had one count for a term, that of the field which had it most. The word seemed to be in every row, so its rarity was near 0. Scores are added as whole numbers, and these were rounded to 0. A word that every title really has did the same.

**Fix.** The summary lists each field's commonest terms with that field's counts, and a search takes the highest among the fields that it looks in. No rarity is below 0.05. The new counts follow the old ones in the object, where 0.6.0 does not look, so the format's number stays. [Its size](../summary-size.md) was tuned afterwards.

**What is left.** A summary that an earlier release built keeps its one count until it is next rebuilt, though boosts work under it. In a large collection all fields share the summary's sample, and its bound on distinct terms.

**Tests.** `SearchedFieldsTest`.
