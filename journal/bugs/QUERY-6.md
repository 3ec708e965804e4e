# QUERY-6: A phrase ran past its timeout

**Found by** a model that tested searches.

**How it showed.** One row of 900 KB repeated two words, and so did a phrase of 1,000 characters. Three such searches held the collection's threads long after their timeout of a second, and it answered nothing else.

**Cause.** The deadline was looked at once for each value. Within one, each term of the phrase passed over every wanted term of the text.

**Fix.** A step passes only over the places of its own term, and looks at the deadline first. So does the reading of the text, every 4,096 terms. A place takes 8 bytes, where it was an object and a string.

**Test.** `PhraseSearchTest.aLongPhraseInOneLongRowKeepsLookingAtItsDeadline`, which fails without those looks.
