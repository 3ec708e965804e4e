# FIND-23: Korean keystrokes missed the row that was being typed

**Found by** a model that tried other systems' public bug reports on Tidemark.

**How it showed.** On the way to `운동화`, the states `우`, `운ㄷ` and `운도` found nothing.

**Cause.** An unfinished word was taken for the start of a term. A Korean keyboard changes the last character with each stroke, so a state is no start of the word.

**Fix.** The last syllable of an unfinished word also stands for each one that more strokes make of it, and its last consonant may start the next syllable (`Hangul`). Indexing by strokes would have made these plain prefixes, but changes stored terms. A lone consonant costs up to 588 look-ups in each index.

**What is left.** The strokes are those of the standard two-set keyboard. A phone's keypad builds vowels in other ways. `standard`, `english` and `whitespace` are as they were.

**Tests.** `UnspacedScriptsTest`.

**What is left.** At the first syllable of a second word that is typed without a space, as `삼성케` for `삼성 갤럭시 케이스`, the row is in a later tier. A row with `삼성케어` then hides it for that keystroke. Text matches by pairs of characters, and that syllable has no pair yet. The manual states this.
