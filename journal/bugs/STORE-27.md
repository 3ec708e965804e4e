# Claims and marks were read as one page of 1,000

**Found by** a model that looked for the mistake of [STORE-24](STORE-24.md) elsewhere, by reading.

**How it showed.** Only in a test, since it takes a thousand files in `clusters/` or `stores/`. Behind those, a cluster did not find its own mark or claim, and took the store for another's. It also missed another cluster's mark, which is what keeps its sweep from that cluster's files.

**Cause.** Five listings asked for one page, and took it for all.

**Fix.** `Backend.listAll` reads a folder to its end, and marks, claims and notes all use it. The other listings already went page by page, or want only one key.

**Test.** `TenancyTest.soAreAClustersOwnMarkAndAnothers` and `soIsAClaim`. With one page read, they printed "[its own mark] Expecting value to be true" and "[taken over] Expecting value to be false".

**Cost.** None below a thousand files.
