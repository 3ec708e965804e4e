# QUERY-8: `tidemark search` dropped part of its flags

**Found by** a model that tested searches.

**How it showed.** Of two `--facet-prefix` for one field, only the last counted. Fourteen `--id` gave ten hits.

**Cause.** The facets' flags were kept in maps by field. The default limit was taken from `--request` before the ids were added.

**Fix.** Each such flag makes a facet, with a name of its own, and the default limit follows all the ids. `--id`, `--select` and `--weight` also replaced what `--request` had, and now add to it as the other flags do.

**Test.** `ShopSearchTest.noFlagOfTheCommandIsDropped`, which failed before.
