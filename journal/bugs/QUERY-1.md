# QUERY-1: A phrase missed words that were part of a size or of unspaced text

**Found by** a model that tested searches.

**How it showed.** `text` found `Cola 6 x 330 ml` by `330 ml`, and `男士T恤夏季` by `T恤`. As a phrase, neither kept its row, and `without` dropped neither.

**Cause.** The index has a row under the parts of its words too, such as the `330` of a size or one character of unspaced text. The phrase's reader passed those parts over, and stepped only from one whole word to the next.

**Fix.** `TermPlaces` finds a term wherever the index would. One term follows another if only spaces and punctuation lie between them. So `18 drill` is still not in `18V drill`. The same rule finds `東京 大学` in `東京大学`, and `Redmi 4X 32GB` in `Redmi 4 x 32GB`, and no longer finds `東京 京都` in `東京都`. No analyzer changed, so stored indexes answer rightly.

**Cost.** A candidate row's text is folded twice.

**Tests.** `PhraseSearchTest.aRunThatTextFindsIsFoundAsAPhrase` holds the two paths against each other for every run of random titles, under six analyzers. It failed for the three that fold.
