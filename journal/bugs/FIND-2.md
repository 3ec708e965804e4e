# A compaction changed which rows a query matches

**Found by** a model that tested rows, drafts and searches.

**How it showed.** Of 2,000 cables all but three were deleted. `cable` matched those three. After a compaction it also matched 20,000 tables, as a typo.

**Cause.** The summary's counts decided matches, and they include dead rows and are as old as the summary. They did so in seven places: whether a word is sought with typos, with two, and in its other forms; whether a correction brings its forms; whether a first letter is corrected; whether words are joined or cut; and which words are given up first.

**Fix.** None of these reads the summary now. A query [counts the live rows itself](../loosening-in-rounds.md), and loosens in up to three rounds at one version.

**Tests.** `SameRowsSameMatchesTest.whateverTheHistory` reaches the same rows by seeded histories, under no summary, a stale one, one with dead rows and a fresh one. All 12 seeds failed without the fix, the first with a total of 22 for 32. `aCompactionChangesNoMatches` printed `expected: 23L but was: 3L`. `QueryModel` now counts live rows too, and is held to the engine with a summary as well as without.

**Cost.** A query with ten rows that have all its words takes one round, as before. One that loosens takes two or three, and up to four times the CPU. A row that lacks some words or has typos can change its score when a write takes one of the query's words to ten rows. An ask between nodes and a part of an answer have new fields.
