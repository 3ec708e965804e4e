# FIND-23: Korean keystrokes missed the row that was being typed

**Found by** a model that tried other systems' public bug reports on Tidemark.

**How it showed.** On the way to `운동화`, the states `우`, `운ㄷ` and `운도` found nothing.

**Cause.** An unfinished word was taken for the start of a term. A Korean keyboard changes the last character with each stroke, so a state is no start of the word.

**Fix.** The last syllable of an unfinished word also stands for each one that more strokes make of it, and its last consonant may start the next syllable (`Hangul`). Indexing by strokes would have made these plain prefixes, but changes stored terms. A lone consonant costs up to 588 look-ups in each index.

**What is left.** The strokes are those of the standard two-set keyboard. A phone's keypad builds vowels in other ways. `standard`, `english` and `whitespace` are as they were.

**Tests.** `UnspacedScriptsTest`.

**The second word.** At first, `삼성케` on the way to `삼성 갤럭시 케이스` left that row in a later tier, where a row with `삼성케어` hid it. The new word had no pair yet. In Thai and kana, the dictionary cannot say where half a word starts, and a Korean consonant lands in the word before (`갤럭싴`). Now the end of an unfinished query is also read as two words, at each place where one may start (`UnspacedWords.Apart`). Every character is indexed alone already, so no stored term changed.

**What that costs.** Rows have a single character by chance: `운동화` also finds `운동복 화이트`, as it must if the shopper is typing that. These readings are graded as typos, so such rows come last, but they count in `total`. Two characters that the dictionary has as one word are never taken apart, or `手机` (phone) would count every hand mixer.
