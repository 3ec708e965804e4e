# FIND-22: two Chinese words without a space had to touch

**Found by** a model that tried other systems' public bug reports on Tidemark.

**How it showed.** `蓝牙耳机` found 12 of the 42 rows that have both words. Thai, Japanese and Korean failed alike.

**Cause.** Each pair of neighbouring characters was a word that a row needed, also the pair that lies between two words.

**Fix.** A row needs each character in some pair (`UnspacedWords`). Only the query is read anew, so stored indexes stay as they are.

**What was tried.** Cutting anywhere is wrong in an alphabet, where a row has both halves of a word by chance, so Thai is cut where ICU's dictionary ends a word. That dictionary left `ゲーミングマウス` whole, so a run of five kana or more is cut anywhere. It also cuts the 机 off 洗衣机, so a word of one character is graded as a typo.

**What is left.** Two characters are one word unless they are Chinese and the dictionary cuts them. `text` still needs every pair.

**Tests.** `UnspacedScriptsTest`. Its examples are a model's, and no speaker has read them.
